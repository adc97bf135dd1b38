package meridian.replica.restart;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What one bank hands in: the furthest that its nodes got, and the nodes that it offers for the new committee.
///
/// @param version 1 and 2 are only read. They have no word on the books or on rivals, and the first has no backing
/// @param timeMillis tells it from a report for an earlier ceremony
/// @param certificate the highest that its nodes hold
/// @param tail the blocks above that one that its member accepted as final. Any above the end of their epoch are void
/// @param offers with fresh voting keys, those that still have the ledger first
/// @param highestSeen the bank's word, from its own books, that it holds no answer or receipt above this height. No
///     disk can say so, since it may be new or an old copy
public record Report(
        int version,
        String bank,
        long timeMillis,
        @Nullable Certificate<Commit> certificate,
        List<Block> tail,
        Backing backing,
        List<Act.Restart.Seat> offers,
        OptionalLong highestSeen,
        Rivals rivals)
        implements Signable {
    public static final int VERSION = 3;

    /// One with no word on the books.
    public Report(
            String bank,
            long timeMillis,
            @Nullable Certificate<Commit> certificate,
            List<Block> tail,
            Backing backing,
            List<Act.Restart.Seat> offers) {
        this(VERSION, bank, timeMillis, certificate, tail, backing, offers, OptionalLong.empty(), Rivals.NONE);
    }

    /// Not yet known to be valid.
    public record Signed(Report report, Signature signature) implements Writable {
        /// The report without offers of nodes that the roster does not give its bank. A bank's folder may hold a
        /// node that was removed or only proposed, and the bank has destroyed its keys before anyone can tell.
        public Report verified(Roster roster, SigningDomain domain) {
            new Approval(report.bank, signature).checkKey(report, roster, domain);
            var own = report.offers.stream()
                    .filter(offer -> {
                        Node node = roster.node(offer.node());
                        return node != null && roster.bank(node.bank()).name().equals(report.bank);
                    })
                    .toList();
            return new Report(
                    report.version,
                    report.bank,
                    report.timeMillis,
                    report.certificate,
                    report.tail,
                    report.backing,
                    own,
                    report.highestSeen,
                    report.rivals);
        }

        public static Signed read(Reader in) {
            return read(in, tail -> tail.list(Integer.MAX_VALUE, Block::read));
        }

        static Signed read(Reader in, Function<Reader, List<Block>> blocks) {
            int version = in.version(VERSION);
            var report = new Report(
                    version,
                    Names.read(in),
                    in.u64(),
                    in.optional(Certificate::readCommit),
                    blocks.apply(in),
                    version == 1 ? Backing.NONE : Backing.read(in, blocks),
                    in.list(BankDescription.MAX_NODES, Act.Restart.Seat::read),
                    version > 2 && in.bool() ? OptionalLong.of(in.u64()) : OptionalLong.empty(),
                    version > 2 ? Rivals.read(in) : Rivals.NONE);
            return new Signed(report, Signature.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(report).put(signature);
        }
    }

    /// The same, made at this time and with these offers and this word.
    public Report offering(List<Act.Restart.Seat> seats, OptionalLong seen, long nowMillis) {
        return new Report(version, bank, nowMillis, certificate, tail, backing, seats, seen, rivals);
    }

    public Report with(Rivals known) {
        return new Report(version, bank, timeMillis, certificate, tail, backing, offers, highestSeen, known);
    }

    public long certifiedHeight() {
        return certificate == null ? 0 : certificate.statement().height();
    }

    /// Its certificates for results, of either kind.
    Stream<Certificate<? extends Result>> certificates() {
        return Stream.concat(
                Stream.ofNullable(certificate), backing.results().stream().map(ResultCertificate::certificate));
    }

    /// The highest of those that is of this epoch or a later one.
    public long certifiedSince(long epoch) {
        return certificates()
                .map(held -> held.statement().commit())
                .filter(result -> result.epoch() >= epoch)
                .mapToLong(Commit::height)
                .max()
                .orElse(0);
    }

    public Stream<Block> blocks() {
        return Stream.concat(tail.stream(), backing.blocks().stream());
    }

    /// The highest height that its nodes know to be final.
    public long height() {
        return tail.isEmpty() ? certifiedHeight() : tail.getLast().height();
    }

    /// Whether this result shows that the ledger has gone on since. Fetching its last blocks does not count.
    public boolean isOutrunBy(Commit result) {
        return result.height() > height() && result.timeMillis() > timeMillis;
    }

    /// Whether that restart has given a seat to a key of this report, which is then used up.
    public boolean isSeatedBy(Restart restart) {
        return requireNonNull(restart.order().ends().getLast().nextCommittee()).members().stream()
                .anyMatch(member -> offers.contains(new Act.Restart.Seat(member.name(), member.votingKey())));
    }

    /// Its height without the blocks of epochs before this one, which either are void or lie below their epoch's
    /// end.
    long heightSince(long epoch) {
        return tail.stream()
                .filter(block -> block.header().epoch() >= epoch)
                .mapToLong(Block::height)
                .reduce(certifiedHeight(), Math::max);
    }

    @Override
    public String purpose() {
        return "restart-report/" + version;
    }

    @Override
    public void write(Writer out) {
        write(out, Writer::put);
    }

    void write(Writer out, BiConsumer<Writer, Block> block) {
        out.version(version).text(bank).u64(timeMillis).optional(certificate).list(tail, block);
        if (version > 1) backing.write(out, block);
        out.list(offers);
        if (version > 2) out.bool(highestSeen.isPresent());
        highestSeen.ifPresent(out::u64);
        if (version > 2) out.put(rivals);
    }
}
