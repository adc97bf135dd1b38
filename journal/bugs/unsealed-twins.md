# An altered message paid a twin of release 1.0.0 again

**Found by** reasoning about twins.

**How it showed.** 1.0.0 paid `[flawed, A]` and left the first id unused. `[A]` under the same identifiers then paid A
again.

**Cause.** Only the first id was asked whose the ids are. Each id is a hash of the identifiers and a place, and 1.0.0
stored neither, so a place can only be tried. A file of 1.0.0 could have a million.

**A first fix that fell short.** `UnsealedTwins` looks at the ids behind an unused first id, up to 16 places behind the
request's last twin. It stays, since it also rejects a message whose amounts were corrected. It missed:

- A twin that was paid further back, or beyond place 65,536.
- A twin that `submit` sends in a later request than the one that took the first id.
- A paid place that now holds a twin of the same amount with an unknown payee, which passed for the paid one.
- Identifiers that grow beyond 256 characters in form NFKC, which `submit` left out.

**Fix.** No transaction with a derived id is paid until 1.0.0 is known not to have paid it at another place.

1. At its first start a gateway reads its bank's proven feed up to a block of a later release, and keeps the debits with a derived id
   and no reference in the file `unsealed`. A missing or damaged file is made again.
2. A Bloom filter of their accounts and amounts clears most transactions. If the directory gave an account, only the amount counts, since
   the row may have changed.
3. For each of the rest, the ids of all million places go into a table, and the file is streamed past it. A transaction that repeats one of the
   transfers found is rejected as `id_reused`, unless the request has exactly that transfer in its place. An unused first id is rejected with it.
4. A call searches for half of its time, and then settles what comes before the first open search. The rest is `PDNG searching`. A resend
   goes on from there, since an id with a certified outcome needs no search. An open one does, for it can still be lost. A search outlives
   its caller and is remembered, so a timeout shorter than one search makes progress too.
5. A caller of `/v1/pacs.008/transactions` that gives no identifiers for such a transaction gets `identifiers_missing`.

The SDKs derive no ids. The `submit` of 1.0.0 could not pay through an upgraded gateway when that was tried, so the list does not grow.

**Test.** `FarTwinsTest`, on a ledger that 1.0.0 recorded, and `MovedTwinsTest`. With the search taken out, five of the seven cases of the first fail.
It replaces a test that stood in for 1.0.0 by `pay --id` after the upgrade. Only the first fix sees such a transfer, which no message made.

On real processes, 1.0.0's `submit` paid twins at places 18 (twice), 70,000 and 1,000,000, and one for each of the other three misses. After the
upgrade, altered messages went by HTTP and by `submit`. All seven were paid again before the fix, and none after it. A whole resend replayed in both.

**Cost.** Nothing on a ledger that a later release founded. Otherwise the first fix takes 17 searches of the index for each transaction
with no UETR. The rest was measured once, with four members and a gateway on twelve cores of a machine whose load average was 70 to 100.
The times are medians for one transaction over HTTP.

| | Before | After |
|---|---|---|
| At a bank with no such transfer | 39 ms | 23 ms |
| An amount that 1.0.0 did not pay | 38 ms | 26 ms |
| One that it paid, at a bank with 8 such transfers | 35 ms | 301 ms |
| The same at a bank with 500,000 | 45 ms | 455 ms |
| A message of 100 that each repeat one | 0.1 s | 6 or 7 settle in each call with a timeout of 4 s, and `submit` took 30 s for the last 80 |

So a bank pays about three such transactions a second, and a UETR avoids that. The first two rows differ only by the machine's load.
Reading 500,000 transfers from the feed took 5 s, in which no new transaction without a UETR is paid. The file takes 40 bytes for each.
Memory is at most 8 MiB of filter and 65,536 results for a bank, and 8 MiB for each of up to four threads, at which the banks take turns.

**What any cure must pay.** Take a transaction T with no UETR whose first id is unused, and two pasts. In one, 1.0.0 paid T at some place k, behind twins that took no id at this bank. In the other it paid
the same amount between the same accounts under other identifiers, as a standing order does. They differ in one stored id, which is a hash of the identifiers and k. T must be held in the first and paid in the second. Short of
inverting SHA-256, the only way to tell them apart is to try each k. Keeping the search to messages from before the upgrade would miss a file that was made
again, which is how a twin comes to move.
