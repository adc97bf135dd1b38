package meridian.protocol.evidence;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.History;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Outcome;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// Two statements under one seat's name that make an [Offence]. No other pair can be constructed, so all that is left
/// for [#isValid] to check is the signatures.
///
/// @param exhibit present if the statements do not conflict by themselves
public record Misbehaviour(
        Signed<?> first, Signed<?> second, @Nullable Exhibit exhibit) implements Writable {
    /// Ties together two statements at different heights.
    public sealed interface Exhibit extends Writable permits Divergence, Fork, Rewrite {
        /// The offence that it shows in these statements, the lower one first.
        @Nullable
        Offence offence(Statement first, Statement second);
    }

    /// The leaf that the later COMMIT's history holds at the earlier one's height, and its path to that history's root.
    public record Divergence(Hash leaf, List<Hash> path) implements Exhibit {
        public Divergence {
            path = List.copyOf(path);
        }

        public static Divergence of(Anchor.Earlier recorded) {
            return new Divergence(
                    History.leaf(recorded.commit()), recorded.proof().path());
        }

        /// Whether this shows that `later` builds on another result than `earlier`.
        public boolean separates(Commit earlier, Commit later) {
            return earlier.epoch() == later.epoch()
                    && !leaf.equals(History.leaf(earlier))
                    && Merkle.proves(later.historyRoot(), leaf, earlier.height(), later.height(), path);
        }

        @Override
        public @Nullable Offence offence(Statement first, Statement second) {
            return first instanceof Commit earlier && second instanceof Commit later && separates(earlier, later)
                    ? Offence.TWO_HISTORIES
                    : null;
        }

        static Divergence read(Reader in) {
            return new Divergence(Hash.read(in), in.list(Merkle.MAX_PATH, Hash::read));
        }

        @Override
        public void write(Writer out) {
            out.put(leaf).list(path);
        }
    }

    /// The result that a COMMIT's history holds for the block of an OUTCOME. A leaf would not do, since another block
    /// may honestly have taken that height.
    public record Rewrite(Anchor.Earlier recorded) implements Exhibit {
        @Override
        public @Nullable Offence offence(Statement first, Statement second) {
            return first instanceof Outcome outcome
                            && second instanceof Commit later
                            && outcome.epoch() == later.epoch()
                            && Offence.differOnOneBlock(outcome, recorded.commit())
                            && recorded.proof().proves(recorded.commit(), later)
                    ? Offence.TWO_HISTORIES
                    : null;
        }

        @Override
        public void write(Writer out) {
            out.put(recorded);
        }
    }

    public Misbehaviour {
        require(first.seat() == second.seat(), "the statements are by different members");
        require(offenceOf(first, second, exhibit) != null, "an honest member could have signed both statements");
    }

    /// The offence that two statements make by themselves, in either order, if they make one.
    public static @Nullable Misbehaviour of(Signed<?> one, Signed<?> other) {
        if (one.seat() != other.seat()) return null;
        if (Offence.of(one.statement(), other.statement()) != null) return new Misbehaviour(one, other, null);
        return Offence.of(other.statement(), one.statement()) != null ? new Misbehaviour(other, one, null) : null;
    }

    /// The offence that the exhibit shows in two statements, the lower one first, if it shows one.
    public static @Nullable Misbehaviour of(Signed<?> first, Signed<?> second, Exhibit exhibit) {
        return first.seat() == second.seat() && offenceOf(first, second, exhibit) != null
                ? new Misbehaviour(first, second, exhibit)
                : null;
    }

    /// The offence in a result and a later COMMIT, if there is one, given what the latter's history holds at that
    /// height.
    public static @Nullable Misbehaviour ofHistory(Signed<?> result, Signed<?> later, Anchor.Earlier recorded) {
        return of(
                result, later, result.statement() instanceof Outcome ? new Rewrite(recorded) : Divergence.of(recorded));
    }

    public Offence offence() {
        return requireNonNull(offenceOf(first, second, exhibit));
    }

    private static @Nullable Offence offenceOf(Signed<?> first, Signed<?> second, @Nullable Exhibit exhibit) {
        return exhibit == null
                ? Offence.of(first.statement(), second.statement())
                : exhibit.offence(first.statement(), second.statement());
    }

    /// 1 if the first release could read it, and otherwise 2.
    public int version() {
        if (first.statement() instanceof Outcome || second.statement() instanceof Outcome) return 2;
        return Math.max(first.statement().version(), second.statement().version());
    }

    public long epoch() {
        return first.statement().epoch();
    }

    public int seat() {
        return first.seat();
    }

    /// Whether the holder of the seat in this committee, which must be that of [#epoch], signed both statements.
    public boolean isValid(SigningDomain domain, Committee committee) {
        return first.isValid(domain, committee) && second.isValid(domain, committee);
    }

    public Member culprit(Committee committee) {
        return committee.member(seat());
    }

    /// One sentence for a reader who does not know the protocol.
    public String describe(Committee committee) {
        Member culprit = culprit(committee);
        return "Bank %s cheated: its node %s %s, in epoch %s."
                .formatted(culprit.bankName(), culprit.name(), deed(), epoch());
    }

    private String deed() {
        return switch (offence()) {
            case TWO_BLOCKS -> twoBlocks(voteIn(first), voteIn(second));
            case TWO_BRANCHES -> twoBranches(voteIn(first), voteIn(second));
            case FINALIZE_AND_SKIP -> skip("voted to finalize");
            case VOTE_AND_SKIP -> skip("vouched for the outcome of");
            case TWO_RESULTS -> "signed two different results for height " + heightOf(first);
            case TWO_HISTORIES ->
                "signed a result for height %s, and one for height %s that builds on a different result"
                        .formatted(heightOf(first), heightOf(second));
            case PAST_THE_END ->
                "signed that its committee's term ended at height %s, and still signed a result for height %s"
                        .formatted(heightOf(first), heightOf(second));
        };
    }

    private static String twoBlocks(Vote vote, Vote other) {
        String verb = switch (vote.kind()) {
            case PROPOSE -> "proposed";
            case NOTARIZE -> "voted for";
            case FINALIZE -> other.kind() == vote.kind() ? "voted to finalize" : "voted for";
        };
        return "%s two different blocks for height %s of view %s".formatted(verb, vote.height(), vote.view());
    }

    private static String twoBranches(Vote lower, Vote higher) {
        return "%s blocks on rival branches of view %s, at heights %s and %s"
                .formatted(
                        lower.kind() == Vote.Kind.PROPOSE ? "proposed" : "voted for",
                        lower.view(),
                        lower.height(),
                        higher.height());
    }

    private String skip(String verb) {
        Vote vote = voteIn(first);
        return "%s height %s of view %s, and denied that vote when it left view %s"
                .formatted(verb, vote.height(), vote.view(), ((Nullify) second.statement()).view());
    }

    private static Vote voteIn(Signed<?> signed) {
        return requireNonNull(Offence.voteIn(signed.statement()));
    }

    private static long heightOf(Signed<?> result) {
        return ((Result) result.statement()).height();
    }

    public static Misbehaviour read(Reader in) {
        return new Misbehaviour(Signed.readAny(in), Signed.readAny(in), readExhibit(in));
    }

    private static @Nullable Exhibit readExhibit(Reader in) {
        return switch (in.u8()) {
            case 0 -> null;
            case 1 -> Divergence.read(in);
            case 2 -> Fork.read(in);
            case 3 -> new Rewrite(Anchor.Earlier.read(in));
            default -> throw new MalformedException("unknown kind of exhibit");
        };
    }

    @Override
    public void write(Writer out) {
        Signed.writeAny(out, first);
        Signed.writeAny(out, second);
        switch (exhibit) {
            case null -> out.u8(0);
            case Divergence divergence -> out.u8(1).put(divergence);
            case Fork fork -> out.u8(2).put(fork);
            case Rewrite rewrite -> out.u8(3).put(rewrite);
        }
    }
}
