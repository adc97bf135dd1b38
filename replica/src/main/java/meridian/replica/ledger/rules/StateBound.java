package meridian.replica.ledger.rules;

import java.util.stream.IntStream;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.AccountLeaf;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Roster;

/// The most that banks can put into the state without the consortium's consent, and the heap that holds it. The bytes
/// are those of the worst choice of account numbers and references, with compact object headers.
public record StateBound(long accounts, long holds, long fundingReferences, long credits) {
    /// The window's oldest and its newest.
    static final int PART_FULL_RECORDS = 2;

    /// A slot with its share of the hashes, the index and the queue.
    private static final long CREDIT_BYTES = 54;

    /// A leaf with its hashes and its place in the directory.
    private static final long LEAF_BYTES = AccountLeaf.BYTES + 72;
    /// Two records with their hashes, and the indexes by id and by expiry.
    private static final long HOLD_BYTES = 430;

    private static final long APPROVAL_BYTES = 270;
    private static final long REFERENCE_BYTES = 170;
    /// For the roster, the banks' own records and the list of acts, at their largest.
    private static final long MEMBERSHIP_BYTES = 32 << 20;

    private static final long WORKING_MEBIBYTES = 256;

    /// The bound of a ledger at height 0, which holds until governance changes a parameter or a quota, or admits a
    /// bank.
    public static StateBound of(Genesis genesis) {
        Parameters parameters = genesis.roster().parameters();
        return new StateBound(
                genesis.opening().accounts() + genesis.roster().allAccounts(),
                genesis.roster().allHolds(),
                parameters.get(Parameter.FUNDING_REFERENCES),
                FifthRules.holdUnder(genesis.rulesVersion())
                        ? IntStream.range(0, genesis.founders().size())
                                .mapToLong(genesis.roster()::creditsOf)
                                .sum()
                        : 0);
    }

    public long accountLeaves() {
        return leavesFor(accounts);
    }

    public long heldLeaves() {
        return leavesFor(2 * holds + Accounts.SPARE_HELD_AMOUNTS);
    }

    public long bytes() {
        return (accountLeaves() + heldLeaves()) * LEAF_BYTES
                + holds * HOLD_BYTES
                + Approvals.MAX * APPROVAL_BYTES
                + fundingReferences * REFERENCE_BYTES
                + credits * CREDIT_BYTES
                + MEMBERSHIP_BYTES;
    }

    /// The least heap for a node. While a snapshot is read, the old bytes of changed records are kept too.
    public long heapMebibytes() {
        return WORKING_MEBIBYTES + ((bytes() * 7 / 4) >> 20);
    }

    /// Every leaf but a bank's last is at least half full.
    private static long leavesFor(long accounts) {
        return accounts / (AccountLeaf.CAPACITY / 2) + Roster.MAX_BANKS;
    }
}
