package meridian.gateway.iso;

import java.util.List;
import meridian.gateway.iso.Message.References;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a payee's gateway keeps of an offer that was paid, to compare its returns with. The ledger cannot hold the
/// parties, since no node may be able to test a guess at them.
///
/// @param type such as `pacs.008.001.08`
/// @param messageIds of its copies
public record Gist(
        String type, List<String> messageIds, References references, Agent payerAgent, Party debtor, Party creditor)
        implements Writable {
    /// A [Customer], with the digest of its account.
    public record Party(Agent agent, long account, List<String> qualifiers) implements Writable {
        static Party of(Customer customer) {
            return new Party(customer.agent(), customer.accountDigest(), customer.qualifiers());
        }

        /// Whether a message gives this very account.
        boolean isRepeatedBy(Customer quoted) {
            return quoted.accountDigest() == account && quoted.mayBeAt(agent, qualifiers);
        }

        static Party read(Reader in) {
            return new Party(readAgent(in), in.i64(), in.list(in.remaining(), Gist::text));
        }

        @Override
        public void write(Writer out) {
            writeAgent(out, agent);
            out.i64(account).list(qualifiers, Writer::text);
        }
    }

    public static Gist of(String type, List<String> messageIds, References references, Route route) {
        return new Gist(
                type,
                List.copyOf(messageIds),
                references,
                route.payerAgent(),
                Party.of(route.debtor()),
                Party.of(route.creditor()));
    }

    public static Gist read(Reader in) {
        return new Gist(
                text(in),
                in.list(in.remaining(), Gist::text),
                new References(text(in), text(in), text(in), text(in)),
                readAgent(in),
                Party.read(in),
                Party.read(in));
    }

    private static Agent readAgent(Reader in) {
        return new Agent(text(in), text(in), text(in), text(in), text(in));
    }

    private static void writeAgent(Writer out, Agent agent) {
        out.text(agent.bic()).text(agent.system()).text(agent.memberId());
        out.text(agent.otherScheme()).text(agent.otherId());
    }

    private static String text(Reader in) {
        return in.text(in.remaining());
    }

    @Override
    public void write(Writer out) {
        out.text(type)
                .list(messageIds, Writer::text)
                .text(references.instruction())
                .text(references.endToEnd());
        out.text(references.transaction()).text(references.uetr());
        writeAgent(out, payerAgent);
        out.put(debtor).put(creditor);
    }
}
