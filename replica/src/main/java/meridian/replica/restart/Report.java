package meridian.replica.restart;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What one bank hands in: the furthest that its nodes got, and the nodes that it offers for the new committee.
///
/// @param timeMillis tells it from a report for an earlier ceremony
/// @param certificate the highest that its nodes hold
/// @param tail the blocks above that one that its member accepted as final. Any above the end of their epoch are void
/// @param offers with fresh voting keys, those that still have the ledger first
public record Report(
        String bank,
        long timeMillis,
        @Nullable Certificate<Commit> certificate,
        List<Block> tail,
        List<Act.Restart.Seat> offers)
        implements Signable {
    /// Not yet known to be valid.
    public record Signed(Report report, Signature signature) implements Writable {
        public Report verified(Roster roster, SigningDomain domain) {
            new Approval(report.bank, signature).check(report, roster, domain);
            for (Act.Restart.Seat offer : report.offers) {
                require(
                        roster.bank(roster.requireNode(offer.node()).bank())
                                .name()
                                .equals(report.bank),
                        report.bank + " offers another bank's node");
            }
            return report;
        }

        public static Signed read(Reader in) {
            return read(in, tail -> tail.list(Integer.MAX_VALUE, Block::read));
        }

        static Signed read(Reader in, Function<Reader, List<Block>> tail) {
            var report = new Report(
                    Names.read(in),
                    in.u64(),
                    in.optional(Certificate::readCommit),
                    tail.apply(in),
                    in.list(BankDescription.MAX_NODES, Act.Restart.Seat::read));
            return new Signed(report, Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(report).put(signature);
        }
    }

    public long certifiedHeight() {
        return certificate == null ? 0 : certificate.statement().height();
    }

    /// The highest height that it knows of.
    public long height() {
        return tail.isEmpty() ? certifiedHeight() : tail.getLast().height();
    }

    /// The same, without the blocks of epochs before this one, which either are void or lie below their epoch's end.
    long heightSince(long epoch) {
        return tail.stream()
                .filter(block -> block.header().epoch() >= epoch)
                .mapToLong(Block::height)
                .reduce(certifiedHeight(), Math::max);
    }

    @Override
    public String purpose() {
        return "restart-report/1";
    }

    @Override
    public void write(Writer out) {
        write(out, Writer::put);
    }

    void write(Writer out, BiConsumer<Writer, Block> block) {
        out.text(bank).u64(timeMillis).optional(certificate).list(tail, block).list(offers);
    }
}
