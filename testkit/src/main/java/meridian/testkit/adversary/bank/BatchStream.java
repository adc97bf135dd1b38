package meridian.testkit.adversary.bank;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.chain.Limits;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.OperationsBuilder;

/// The batches that follow one opening. It always has one to send: a new one until the members' pools must be full,
/// and then copies of those that wait. Accounts only pay themselves, so no balance changes under a benchmark's check.
final class BatchStream {
    /// A member pools two windows of each bank.
    private static final int WINDOWS_AHEAD = 2;

    private static final long STALL_NANOS = 500_000_000;
    private static final int ACCOUNTS = 100_000;

    private final SigningDomain domain;
    private final Signer key;
    private final int bank;
    private final int transfersPerBatch;
    private final SplittableRandom dice = new SplittableRandom();
    private final TreeMap<Long, Batch> waiting = new TreeMap<>();
    private ChainHead signed;
    private long waitingBytes;
    private long lastCopied;
    private long progressNanos;

    BatchStream(SigningDomain domain, Signer key, int bank, int transfersPerBatch, ChainHead opened) {
        this.domain = domain;
        this.key = key;
        this.bank = bank;
        this.transfersPerBatch = transfersPerBatch;
        signed = opened;
    }

    boolean isVoidedBy(ChainHead certified) {
        return !certified.opening().equals(signed.opening());
    }

    /// Forgets the batches that have applied, and returns how many transfers they held.
    long advanceTo(ChainHead certified, long nowNanos) {
        Map<Long, Batch> applied = waiting.headMap(certified.sequence(), true);
        long transfers = (long) applied.size() * transfersPerBatch;
        applied.values().forEach(batch -> waitingBytes -= batch.sizeBytes());
        applied.clear();
        if (transfers > 0 || waiting.isEmpty()) progressNanos = nowNanos;
        return transfers;
    }

    Batch next(long nowNanos) {
        boolean isFull = waiting.size() >= WINDOWS_AHEAD * Limits.WINDOW_BATCHES
                || waitingBytes >= WINDOWS_AHEAD * Limits.WINDOW_BYTES;
        boolean isStalled = !waiting.isEmpty() && nowNanos - progressNanos > STALL_NANOS;
        return isFull || isStalled ? copy() : sign();
    }

    private Batch copy() {
        Map.Entry<Long, Batch> next = waiting.higherEntry(lastCopied);
        if (next == null) next = waiting.firstEntry();
        lastCopied = next.getKey();
        return next.getValue();
    }

    private Batch sign() {
        var operations = new OperationsBuilder(bank, transfersPerBatch);
        for (int i = 0; i < transfersPerBatch; i++) {
            long number = 1 + dice.nextLong(ACCOUNTS);
            operations.transfer(dice.nextLong(), dice.nextLong(), number, AccountId.key(bank, number), 1);
        }
        var batch = Batch.after(signed, domain, key, bank, operations.bytes(), transfersPerBatch);
        signed = requireNonNull(signed.after(batch));
        waiting.put(signed.sequence(), batch);
        waitingBytes += batch.sizeBytes();
        return batch;
    }
}
