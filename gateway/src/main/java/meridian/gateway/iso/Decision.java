package meridian.gateway.iso;

import static java.util.Objects.requireNonNull;

import java.util.UUID;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.Operation;

/// What a bank does about one transaction: see [Decider].
public sealed interface Decision {
    UUID id();

    /// It uses the id up.
    sealed interface Write extends Decision {
        /// What its [Seal] binds.
        Hash content();

        Operation operation(Seal seal);
    }

    record Pay(UUID id, Hash content, Instruction instruction) implements Write {
        @Override
        public Operation operation(Seal seal) {
            return new Operation.Transfer(
                    id,
                    requireNonNull(instruction.from()),
                    requireNonNull(instruction.to()),
                    instruction.amount(),
                    instruction.deadlineMs(),
                    seal.paying(instruction.variants().version()),
                    false);
        }
    }

    record Reject(UUID id, Hash content, Obstacle why) implements Write {
        @Override
        public Operation operation(Seal seal) {
            return new Operation.Cancel(id, seal.rejecting(why));
        }
    }

    /// What the ledger already holds is the answer.
    record Repeat(Settlement settlement) implements Decision {
        @Override
        public UUID id() {
            return settlement.id();
        }
    }

    record Wait(UUID id, Obstacle why) implements Decision {}
}
