# Version 2 of the rules: money, holds and the size of the state

## The problem

Three checks on the first release, each on real execution or real processes:

- Three banks without a seat, the beneficiary among them, took the supply from 3 x 10^8 to 10^15 with their payment keys,
  and closed five days in a second. The threshold was f+1, but f bounds only the banks that run a core or standby node.
- One bank within its quota ran a watcher out of memory, and three a member. The quotas added up to 600 million accounts.
- A posted hold lost its reference, a hold could last 57,000 years, and `applied` was all that could be learned of one.

## Who approves money

| Option | Why not, or why |
|---|---|
| A token scope alone | An application on the SDK holds the payment key, and needs no token |
| The governance key | It can add payment keys, and is meant to be offline. Funding is daily work |
| A treasury key that signs batches | It would be on the gateway, beside the payment key |
| A treasury key's signature inside the approval | Chosen. No server holds the key, and the gateway only carries bytes |

Three things followed from that choice.

- Execution now checks signatures, on its one thread. A batch holds about 4,900 approvals, so a bank could have stalled
  every block. Each bank has 256 checks at once and 10 a second of ledger time, kept in its own record. A limit for each
  block was the first idea; it gives more checks the faster blocks come, and declines an honest burst.
- The ledger does not know ids, so a thief of the payment key could renew an approval that it had seen. The expiry is
  therefore signed. The command's default changes only at midnight, so that a repeat sends the same bytes.
- An approval is filed under the key that signed it. That one rule voids it when the key is replaced or revoked, when the
  bank is readmitted, and at the switch from version 1, with no migration.

Closing a day needs the same share of banks, but no treasury key: it creates no money, and is often automated.

## A hold's fate

| Option | Why not, or why |
|---|---|
| Keep ended holds in the state, with proofs | One more table to bound, so old holds would still need the feed |
| Have every gateway follow its feed into an index | Every bank pays for it all the time, holds or none |
| Read the feed backwards on demand, and index what was read | Chosen. The cost follows the hold's age, once |

An id that was never placed takes the whole feed, once. An index at the nodes would cure that.

The reference lies in a second record of the tree of holds, and the block's effects list those of the holds that ended.
A new table would have changed the state summary, and so every proof.

## The bound

A quota for each bank cannot be both fair and bounded, since opening accounts are uneven and banks join. So each bound is
on the whole, and a bank gets an equal share of what may be added.

The first guess was 43 bytes for each new account. That is wrong: one account opened in a full leaf splits it, and costs
344. What holds is that every leaf but a bank's last is half full, so the bound counts all accounts at 43 bytes.

Removing an account from the held amounts frees no leaf, and merging leaves would have needed a directory that shrinks.
The table is rebuilt instead, when it lists twice the open holds and 65,536 more.

One run at full size checked the bytes, on the real ledger with a watcher's collector and 15 million scattered accounts.
All 30 banks split every opening leaf and opened the rest of their shares in descending order. Then they filled their
shares of holds, with the longest references, and two passed holds through 956,000 more accounts.

| After | Heap in use, MiB |
|---|---|
| Opening | 316 |
| 6 million new accounts | 807 |
| 600,000 holds | 1,061 |
| The passing holds | 1,079 |
| The bound for these tables | 1,159 |

Full tables of approvals and references, and a snapshot on top, were not in that run: their bytes are arithmetic.

## What it costs

`bench-ledger --blocks 25000,250 --transfers 6000000` with a fixed heap of 4 GB, on twelve cores of a busy machine. The
release and version 2 ran in turn, twice. Each figure is a block's p50 in milliseconds.

| Case | Release | Version 2 |
|---|---|---|
| Execute 25,000 transfers | 7.70, 7.03 | 7.51, 7.01 |
| Execute 250 | 0.77, 0.60 | 0.75, 0.50 |
| Open 250 accounts | 0.28, 0.22 | 0.23, 0.19 |
| Replay 250 | 0.14, 0.12 | 0.18, 0.15 |

Execution is no slower. Replay was slower in both pairs, by 30 to 40 µs a block, and has not been profiled. The builds
differ in more than the rules, so the cause may lie elsewhere. Look first at what each block now does at its end.
