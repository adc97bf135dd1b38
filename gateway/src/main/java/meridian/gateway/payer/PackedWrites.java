package meridian.gateway.payer;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import meridian.client.Rival;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.OperationsBuilder;

/// One submission of payments' operations, with their rivals and claims.
final class PackedWrites {
    final List<OpenPayment> payments = new ArrayList<>();
    final List<Rival> rivals = new ArrayList<>();
    private final OperationsBuilder operations;
    private final int[] positions;

    PackedWrites(int bank, int most) {
        operations = new OperationsBuilder(bank, 2 * most);
        positions = new int[most];
    }

    /// For each claim, the payment that it follows. That is the last of its crowd, since the claim is a rival of each.
    static Map<Operation, OpenPayment> lastOfCrowds(List<OpenPayment> inOrder) {
        var last = new HashMap<Operation, OpenPayment>();
        for (OpenPayment each : inOrder) {
            Operation claim = each.machine.claim();
            if (claim != null) last.put(claim, each);
        }
        return last;
    }

    /// @throws IllegalArgumentException if its operation cannot be submitted. Nothing is added then
    void add(OpenPayment payment, boolean withClaim) {
        SealedWrite write = payment.state instanceof PaymentState.Closing closing
                ? closing.write()
                : ((PaymentState.Submitted) payment.state).write();
        int position = operations.count();
        operations.addSealed(write.operation());
        positions[payments.size()] = position;
        payments.add(payment);
        for (UUID id : write.rivals()) rivals.add(new Rival(position, id));
        Operation claim = payment.machine.claim();
        if (withClaim && claim != null) operations.add(claim);
    }

    byte[] packed() {
        return operations.packed();
    }

    /// Of that one of the [#payments].
    int positionOf(int index) {
        return positions[index];
    }
}
