package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.DURABLE_BEFORE_SIGNED;

import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.replica.port.Disk;
import meridian.replica.port.Platform;
import meridian.replica.signing.Journal;
import meridian.replica.signing.SigningGuard;
import meridian.testkit.simulation.machine.Dice;

/// Opens a signing record as it would be after the worst power loss at this instant, to see whether it accounts for a
/// signature that is leaving.
public final class DurableRecord {
    private static final int SEGMENT_BYTES = 4096;

    private DurableRecord() {}

    /// Fails unless the record has the statement, and the block if it is a NOTARIZE.
    ///
    /// @param durable a throwaway copy of only what the node has synced
    /// @param certifiedHeight blocks up to here may have moved from the record to the block log
    public static void requireCovers(
            Disk durable, SigningDomain domain, PublicKey key, Signed<?> signed, long certifiedHeight) {
        var journal = new Journal(new Immediate(durable), domain.scheme(), SEGMENT_BYTES);
        journal.open(record -> {
            var guard = new SigningGuard(domain, journal, record);
            DURABLE_BEFORE_SIGNED.require(guard.key().equals(key), () -> "a power loss now would lose the voting key");
            DURABLE_BEFORE_SIGNED.require(
                    !guard.hasForgotten(signed), () -> signed.statement() + " left before its record was synced");
            if (signed.statement() instanceof Vote vote
                    && vote.kind() == Vote.Kind.NOTARIZE
                    && vote.height() > certifiedHeight) {
                DURABLE_BEFORE_SIGNED.require(
                        record.blocks().stream().anyMatch(block -> block.hash().equals(vote.block())),
                        () -> vote + " left before its block was synced");
            }
        });
    }

    /// Fails unless the record has this block, which a vote that is leaving builds on.
    public static void requireHolds(Disk durable, SigningDomain domain, Hash inherited) {
        new Journal(new Immediate(durable), domain.scheme(), SEGMENT_BYTES)
                .open(record -> DURABLE_BEFORE_SIGNED.require(
                        record.blocks().stream().anyMatch(block -> block.hash().equals(inherited)),
                        () -> "a view's first vote left before its base " + inherited + " was synced"));
    }

    /// Runs each task as it is posted.
    private record Immediate(Disk disk) implements Platform, Loop {
        @Override
        public Loop loop(String name) {
            return this;
        }

        @Override
        public Network network() {
            return (_, _) -> {};
        }

        @Override
        public RandomGenerator random() {
            return new Dice(0);
        }

        @Override
        public void parallel(int parts, IntConsumer part) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void stop(String cause) {
            throw DURABLE_BEFORE_SIGNED.broken("the signing record cannot be opened: " + cause);
        }

        @Override
        public void post(Runnable task) {
            task.run();
        }

        @Override
        public void after(long delayNanos, Runnable task) {
            throw new UnsupportedOperationException();
        }

        @Override
        public long nanoTime() {
            return 0;
        }

        @Override
        public long wallMillis() {
            return 0;
        }
    }
}
