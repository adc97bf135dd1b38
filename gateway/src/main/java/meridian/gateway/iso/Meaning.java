package meridian.gateway.iso;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.MessageDigest;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import org.jspecify.annotations.Nullable;

/// What a transaction says, however its values are spelled. Its [Content] keeps the spelling of all but amounts, and
/// can never change. A [MeaningCheck] puts this beside it.
///
/// @param outline the hash of all but its times
/// @param times the hash of those
public record Meaning(long outline, long times) {
    /// What a header's terms or a transaction's elements say.
    ///
    /// @param hasSpellings whether any value can be spelled otherwise
    record Part(Hash outline, Hash times, boolean hasSpellings) {}

    /// Of a transaction. Each has one, since any may gain or lose an empty element.
    static List<Meaning> allOf(Part header, Part body, Identity identity) {
        String date = identity.statedDate();
        if (!date.isEmpty() || identity.hasUetr())
            return List.of(of(header, body, identity, MessageReader.dayOf(date)));
        // A copy that is stamped anew keeps the day, and one whose stamp is moved to another zone keeps the instant.
        Spelling stamp = Spelling.ofTime(Content.normalised(identity.created()));
        return List.of(
                of(header, body, identity, identity.dayOfNames()),
                of(header, body, identity, "at " + (stamp == null ? "" : stamp.firm() + stamp.rest())));
    }

    private static Meaning of(Part header, Part body, Identity identity, String day) {
        Hash outline = Sha256.of(
                "pacs.008-outline/1",
                out -> out.put(header.outline)
                        .put(body.outline)
                        .text(day)
                        .text(identity.isNamed() ? "" : identity.messageId()));
        return new Meaning(outline.a(), header.times.a() ^ body.times.b());
    }

    /// Takes the tokens of a [Content].
    static final class Reader {
        private static final Hash NO_TIMES = Sha256.finish(Sha256.newDigest());

        private final MessageDigest outline = Sha256.newDigest();
        private final MessageDigest times = Sha256.newDigest();
        private final TokenBuffer tokens = new TokenBuffer(List.of(outline));

        /// Where the openings begin of the open elements that have held nothing so far, the outermost first.
        private final int[] emptyFrom = new int[Pacs008.MAX_DEPTH + 1];

        private int empty;
        private boolean hasSpellings;

        /// One that holds nothing is left out, since systems add and drop those.
        ///
        /// @param countsIfEmpty whether it says something just by being there
        void open(byte[] opening, boolean countsIfEmpty) {
            emptyFrom[empty] = tokens.size;
            empty = countsIfEmpty ? 0 : empty + 1;
            tokens.add(opening);
        }

        void close() {
            if (empty > 0) tokens.size = emptyFrom[--empty];
            else tokens.begin('>');
        }

        void token(char kind, String text) {
            empty = 0;
            tokens.begin(kind).add(text);
        }

        /// The content's last token, which begins there, is one of this too.
        void repeat(TokenBuffer ofContent, int from) {
            empty = 0;
            tokens.addEndOf(ofContent, from);
        }

        /// @param spelling null if it is only text
        void value(String text, @Nullable Spelling spelling) {
            if (spelling == null) {
                token('=', text);
                return;
            }
            hasSpellings = true;
            token('~', spelling.firm());
            times.update((spelling.rest() + '\0').getBytes(UTF_8));
        }

        /// Of all that was added since the last call.
        Part finish() {
            tokens.flush();
            var part = new Part(Sha256.finish(outline), hasSpellings ? Sha256.finish(times) : NO_TIMES, hasSpellings);
            hasSpellings = false;
            return part;
        }
    }
}
