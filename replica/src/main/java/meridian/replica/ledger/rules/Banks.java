package meridian.replica.ledger.rules;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.proof.BankState;

/// Each bank's [BankState], with the tree over them.
public final class Banks {
    private final List<BankState> states = new ArrayList<>();
    private final BitSet changed = new BitSet();
    private Merkle tree = Merkle.of(List.of());

    public Banks(List<BankState> initial) {
        states.addAll(initial);
        changed.set(0, states.size());
    }

    public int size() {
        return states.size();
    }

    public BankState get(int bank) {
        return states.get(bank);
    }

    public List<BankState> all() {
        return List.copyOf(states);
    }

    public void set(int bank, BankState state) {
        states.set(bank, state);
        changed.set(bank);
    }

    /// Goes back to earlier states of the same banks.
    void restore(List<BankState> earlier) {
        for (int bank = 0; bank < earlier.size(); bank++) {
            if (!earlier.get(bank).equals(get(bank))) set(bank, earlier.get(bank));
        }
    }

    public Merkle tree() {
        if (changed.isEmpty()) return tree;
        tree = tree.leaves() == states.size()
                ? tree.with(
                        changed,
                        Merkle.leavesOf(changed.stream().mapToObj(states::get).toList()))
                : new Merkle(Merkle.leavesOf(states));
        changed.clear();
        return tree;
    }

    void cover(int banks) {
        while (states.size() < banks) {
            changed.set(states.size());
            states.add(BankState.NEW);
        }
    }
}
