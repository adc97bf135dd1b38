package meridian.replica.pool;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.OperationsBuilder;

/// Makes one bank's chain of batches, for tests of what holds and judges them.
public final class Batches {
    public static final long MILLI = 1_000_000;
    public static final ChainHead OPENED = new ChainHead(1, new Hash(1, 0, 0, 0), new Hash(1, 0, 0, 0));

    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
    private static final Signer KEY = Ed25519.SCHEME.signer(new byte[SignatureScheme.SEED_BYTES]);

    private Batches() {}

    /// Follows [#OPENED].
    public static List<Batch> chain(int bank, int length, int transfersEach) {
        var operations = new OperationsBuilder(bank, Limits.BATCH_OPERATIONS);
        for (int i = 0; i < transfersEach; i++) operations.transfer(1, i, 1, 2, 1);
        var chain = new ArrayList<Batch>();
        for (ChainHead head = OPENED; chain.size() < length; head = requireNonNull(head.after(chain.getLast()))) {
            chain.add(Batch.after(head, DOMAIN, KEY, bank, operations.bytes(), operations.count()));
        }
        return chain;
    }

    /// A batch of the first bank that names this head, whether or not it applies there.
    static Batch after(ChainHead head) {
        var operations = new OperationsBuilder(0, 1);
        operations.transfer(1, 1, 1, 2, 1);
        return Batch.after(head, DOMAIN, KEY, 0, operations.bytes(), operations.count());
    }

    public static void pool(BatchPool pool, List<Batch> batches, long arrivedNanos) {
        batches.forEach(batch -> pool.add(new Pooled(batch, arrivedNanos), BatchPool.Source.BANK));
    }

    /// The heads of this many banks, after these batches.
    public static Heads headsAfter(int banks, List<Batch> ordered) {
        var heads = new ArrayList<>(Collections.nCopies(banks, OPENED));
        ordered.forEach(batch ->
                heads.set(batch.bank(), requireNonNull(heads.get(batch.bank()).after(batch))));
        return new Heads(heads);
    }

    public static Committee committee(int size) {
        return new Committee(
                1,
                1,
                IntStream.range(0, size)
                        .mapToObj(seat -> new Member(
                                "core-" + seat, seat, "B" + seat, signer(seat).key()))
                        .toList());
    }

    private static Signer signer(int seat) {
        var seed = new byte[SignatureScheme.SEED_BYTES];
        seed[0] = (byte) (seat + 1);
        return Ed25519.SCHEME.signer(seed);
    }
}
