package meridian.gateway.iso;

import java.util.List;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a payee's gateway keeps of an offer that was paid, to compare its returns with. The ledger cannot hold the
/// parties, since no node may be able to test a guess at them.
///
/// @param type such as `pacs.008.001.08`
public record Gist(String type, String messageId, References references, Party debtor, Party creditor)
        implements Writable {
    /// A [Customer], with the digest of its account.
    public record Party(Agent agent, long account, List<String> qualifiers) implements Writable {
        static Party of(Customer customer) {
            return new Party(customer.agent(), customer.accountDigest(), customer.qualifiers());
        }

        static Party read(Reader in) {
            return new Party(
                    new Agent(text(in), text(in), text(in), text(in), text(in)),
                    in.i64(),
                    in.list(in.remaining(), Gist::text));
        }

        @Override
        public void write(Writer out) {
            Stream.of(agent.bic(), agent.system(), agent.memberId(), agent.otherScheme(), agent.otherId())
                    .forEach(out::text);
            out.i64(account)
                    .list(qualifiers.stream()
                            .<Writable>map(each -> to -> to.text(each))
                            .toList());
        }
    }

    public static Gist of(String type, String messageId, References references, Route route) {
        return new Gist(type, messageId, references, Party.of(route.debtor()), Party.of(route.creditor()));
    }

    public static Gist read(Reader in) {
        return new Gist(
                text(in),
                text(in),
                new References(text(in), text(in), text(in), text(in)),
                Party.read(in),
                Party.read(in));
    }

    private static String text(Reader in) {
        return in.text(in.remaining());
    }

    @Override
    public void write(Writer out) {
        out.text(type).text(messageId).text(references.instruction()).text(references.endToEnd());
        out.text(references.transaction()).text(references.uetr()).put(debtor).put(creditor);
    }
}
