# Choosing a restart

Two rounds of cures to the restart ceremony each grew new holes. This design replaces them with three principles.

1. Choosing one plan is single-decree consensus, so it has numbered ballots and locks.
2. A promise is stored beside the key that gives the power, and never in a data folder.
3. Nothing is concluded from what a disk lacks.

## What it assumes

There are n banks that are not suspended, and q = ⌊2n/3⌋ + 1 are the consortium.

- At most f banks lie, with n ≥ 3f + 1. A bank is one of them if the governance key that a plan's roster names for it is in other hands, whoever the thief is.
- An honest bank uses its governance key in one folder, where a lock keeps two commands apart, and does not roll back `banks/NAME/restart*`. It moves a node's `signed-restart-*` and `NODE.known-banks` with the identity key. Data folders may be lost or swapped at any time. A member that votes from an old copy unnoticed counts among the f, as everywhere, since certificates could otherwise be of two chains.
- The rosters that one ceremony's plans name are so alike that a consortium of one and a consortium of another share an honest bank. No bank votes under a roster that its own node knows to be outdated, so they differ only if banks were admitted or suspended in blocks that some signers lack.
- For progress, q honest banks take part, with `--void-lost-blocks` if others stay away, one holds the ledger, and they stop starting ballots for long enough to finish one. A bank keeps the keys that it has replaced, since a plan's roster may name one.

## The rules

They are in `Voter`. A ballot is a ceremony, a number and the hash of a whole plan, with its roster and reports.

| Step | A bank takes it if |
|---|---|
| Accept | The number is above all that it has signed or refused. It has no lock, or a lock on this plan, or is shown q acceptances of this plan from a ballot between its lock and this one |
| Confirm | It sees q acceptances, with those of 2f + 1 of the plan's seats here or in the ballot that it was first carried from, and has not refused this ballot or gone to a later one. This is now its lock |
| Approve | It sees q confirmations in one ballot. The plan is then *chosen* |
| Refuse | It has no lock. It then votes in no ballot up to that number |
| Go free | It sees n - q + 1 + f refusals that reach its last ballot. It drops its lock, and votes in none of those ballots |

Only approvals restart the ledger, and their format is unchanged. So receipts, nodes and verifiers know nothing of ballots.

**One plan.** Two sets of q share an honest bank, so one ballot has q acceptances for at most one plan. Let plan A be chosen in ballot a, so that at least q - f honest banks have locked on it there. Take the first moment at which a ballot b > a has q acceptances for another plan, or n - q + 1 + f banks have refused a or more. Either set holds one of those honest banks. It spoke after it had confirmed a, since afterwards it could not have. Until that moment nothing could have freed it or moved its lock from A. So it could not refuse, and could accept another plan only if shown q acceptances from between a and b, which did not exist yet. So that moment never comes: every chosen plan is A, and nobody who has voted in a or later goes free. Honest banks approve only A, so a signature that is held back or shown late can only finish A.

**A way on.** Let the honest bank with the latest lock plan again, or any if none has one. The new ballot repeats that plan, with its q acceptances, and every honest bank may accept it. A bank that refuses a ballot says which number or lock is in the way, and locks only rise, so this bank is found. A bank whose report is not in an accepted plan may still vote for it. One whose nodes have passed it sets that branch aside first. One whose nodes abstain and are behind it signs on the word of f + 1 others, and if too few can give it, the earlier ballot is called off first. A ballot's number may not exceed the clock in milliseconds, so a liar cannot use up the numbers. Honest ones count from 1. A bank whose clock is far ahead can be led to a number that the others cannot reach, and is then as good as absent.

**The old committee.** Before its first vote for a plan, a bank stops all its nodes, checks that each still has the key that it reported and nothing above the plan, and writes a mark beside each identity key, with a twin beside the genesis. A node is heard only under that key. With the mark it sends nothing but blocks until its own ledger has reached a restart, and follows nothing until it has heard of one. The mark stays for good, unless the ballot is called off. No node can be added meanwhile. A bank confirms only once all but f of the banks with a member or standby have accepted, so the others and f liars are no quorum, even if lost blocks have swapped seats. Standbys that only lost blocks have added are not counted. `--members-gone` waives that: see [what no design keeps](bugs/old-committee-returns.md).

**No void unasked.** A ledger that stopped at height H cannot be told, from any disks, from one that went on and whose later disks were lost or put back. So each bank states the highest height in its own books, and the plan needs `--void-lost-blocks` unless every bank has done so, a certificate that the plan keeps is as high, and every bank has accepted this ballot. A report alone [may have been cancelled](bugs/old-report-speaks-for-a-bank.md). An acceptance is given against the present report, and holds the gateways until a call-off. With at most f liars all certificates are of one chain, so the lower ones are kept too. What is left is a certificate that its only holder denies.

## Not chosen

- **One round,** as before. With four banks and two signatures on each of two plans, either plan may be complete in a liar's hands, so neither pair may move.
- **Two rounds,** with the ballot's number in the approval. It saves one pass of the file, and changes every receipt after a restart and every verifier.
- **Trusting a gateway that has had a quorum's word since its folder was made.** An old copy of that folder passes.
- **Trusting 2f + 1 disks that look whole.** They may be old copies. A ceremony is hardly needed then, so little is lost by asking.

## Tests

`VoterTest` runs 20,000 random orders of steps against liars who sign everything, checks safety, and then has the honest banks alone choose a plan. `BallotsTest` and `CallOffTest` run the commands on real processes.

## Cost

The file goes round three times, though only the first replays the plan. Each bank looks up one height. A ceremony from which any bank stays away needs `--void-lost-blocks`.
