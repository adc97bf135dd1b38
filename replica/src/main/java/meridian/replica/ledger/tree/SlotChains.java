package meridian.replica.ledger.tree;

import java.util.Arrays;
import java.util.function.IntUnaryOperator;

/// Chains of slots by their hashes. It gains one bucket at a time, so that no block waits for a whole table to be built
/// again.
final class SlotChains {
    static final int NONE = -1;

    private final IntUnaryOperator hashOfSlot;
    /// Both hold a slot plus one, and zero at the end of a chain.
    private int[] heads = new int[1];

    private int[] next = new int[0];
    private int buckets = 1;
    private int size;

    SlotChains(IntUnaryOperator hashOfSlot) {
        this.hashOfSlot = hashOfSlot;
    }

    int size() {
        return size;
    }

    /// The chain holds every slot with this hash, and perhaps others.
    int first(int hash) {
        return heads[bucketOf(hash)] - 1;
    }

    int after(int slot) {
        return next[slot] - 1;
    }

    void add(int slot, int hash) {
        next = covering(next, slot);
        push(slot, hash);
        if (++size > buckets) split();
    }

    void remove(int slot, int hash) {
        int bucket = bucketOf(hash);
        int before = heads[bucket] - 1;
        if (before == slot) {
            heads[bucket] = next[slot];
        } else {
            while (after(before) != slot) before = after(before);
            next[before] = next[slot];
        }
        size--;
    }

    private void push(int slot, int hash) {
        int bucket = bucketOf(hash);
        next[slot] = heads[bucket];
        heads[bucket] = slot + 1;
    }

    private int bucketOf(int hash) {
        int half = Integer.highestOneBit(buckets);
        int bucket = hash & (2 * half - 1);
        return bucket < buckets ? bucket : bucket - half;
    }

    private void split() {
        int old = buckets - Integer.highestOneBit(buckets);
        heads = covering(heads, buckets++);
        int slot = heads[old] - 1;
        heads[old] = 0;
        while (slot != NONE) {
            int following = after(slot);
            push(slot, hashOfSlot.applyAsInt(slot));
            slot = following;
        }
    }

    private static int[] covering(int[] array, int index) {
        return index < array.length ? array : Arrays.copyOf(array, index + index / 4 + 16);
    }
}
