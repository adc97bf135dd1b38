package meridian.replica.packing;

import meridian.protocol.proof.BatchResult.Verdict;

/// A batch's place in its block: whose [Lane] has it, and how many operations it adds to those that the block
/// executed.
record Slot(int bank, int count, Verdict verdict) {
    int outcomeCount() {
        return verdict == Verdict.APPLIED ? count : 0;
    }
}
