package meridian.replica.restart;

import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.Block;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.OpeningState;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Statement;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;

/// A ledger that has stopped at height 10, with all of its keys. Bank `Bn` has the node `core-n` in seat n.
abstract class FourBanks {
    static final Ed25519 SCHEME = Ed25519.SCHEME;
    static final long NOW = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Signer> voters = Stream.generate(this::newKey).limit(4).toList();
    private final List<BankSecrets> banks = IntStream.range(0, 4)
            .mapToObj(i -> BankSecrets.create(
                    "B" + i,
                    null,
                    List.of(new BankSecrets.NodePlan("core-" + i, Role.CORE, new Address("localhost", 1))),
                    _ -> voters.get(i).key(),
                    SCHEME,
                    random))
            .toList();
    final Genesis genesis = Genesis.found(
            "EUR",
            2,
            new OpeningState(0, 0, Hash.ZERO),
            Parameters.defaults(),
            banks.stream().map(BankSecrets::description).toList(),
            SCHEME);
    private final SigningDomain domain = genesis.domain(SCHEME);
    final Commit base = new Commit(1, 10, NOW, genesis.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);

    Reports reports(List<Report.Signed> signed) {
        return new Reports(signed, genesis.roster(), NOW, domain);
    }

    /// As another bank reads it.
    Report.Signed report(int bank, long timeMillis, String offer, List<Block> tail, Backing backing) {
        var offers = List.of(new Act.Restart.Seat(offer, newKey().key()));
        return signed(bank, new Report("B" + bank, timeMillis, null, tail, backing, offers));
    }

    Report.Signed signed(int bank, Report report) {
        var signed = new Report.Signed(
                report, domain.sign(SCHEME.signer(banks.get(bank).governanceSeed()), report));
        return Reader.decode(signed.encoded(), Report.Signed::read);
    }

    Signature sign(int seat, Statement statement) {
        return domain.sign(voters.get(seat), statement);
    }

    <S extends Statement> Certificate<S> signedBy(int seats, S statement) {
        return new Certificate<>(
                statement,
                IntStream.range(0, seats)
                        .mapToObj(seat -> new Certificate.SeatSignature(seat, sign(seat, statement)))
                        .toList());
    }

    final Signer newKey() {
        return SCHEME.signer(BankSecrets.newSeed(random));
    }

    static void assertRefused(String reason, Supplier<?> step) {
        String refusal =
                String.valueOf(assertThrows(MalformedException.class, step::get).getMessage());
        assertTrue(refusal.contains(reason), refusal);
    }
}
