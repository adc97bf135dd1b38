# An altered message paid a twin of release 1.0.0 again

**Found by** reasoning about twins.

**How it showed.** 1.0.0 paid `[flawed, A]` and left the first id unused. `[A]` under the same identifiers then paid A
again.

**Cause.** Only the first id was asked whose the ids are.

**Fix.** On a ledger that 1.0.0 founded, the ids behind an unused first id are looked at, up to 16 places behind the request's
last twin. At first it was only the next 16, which missed a file of several banks that was made again with one transaction less. If one holds an unsealed
transfer that the request does not have in that place, the first id is rejected as `id_reused`, and with it the other
twins. **It is still open where 1.0.0 paid a twin further back than that,** as when the message has lost over 16 twins, or
beyond a request's 65,536 places.

**Test.** `UnsealedTransfersTest`, which also shows what is open.

**Cost.** On such ledgers, 17 searches of the index for each transaction with no UETR, one for each place of a set of twins, and a proven head for each 8,192
searches.

**Not chosen.** Each id is a hash of the identifiers and a place, and 1.0.0 stored neither, so a place can only be
tried. A file may have a million, and trying all would cost that for every such payment. Searching by accounts and
amount finds last month's standing order too.

A second look found no affordable cure either. The search can be kept to transactions whose accounts and amount 1.0.0
paid under some derived id, but that takes a new index of all its blocks, without which nothing could be paid, and then
a million hashes for every standing order. Keeping it to messages from before the upgrade misses a file that was made
again, which is how a twin comes to move. Both were weighed by argument, and not built.

**What any cure must pay.** Take a transaction T with no UETR whose first id is unused, and two pasts. In one, 1.0.0 paid T at some place k up to a million, behind twins that took no id at this bank. In the other it paid
the same amount between the same accounts under other identifiers, as a standing order does. They differ in one stored id, which is a hash of the identifiers and k. T must be held in the first and paid in the second. Short of
inverting SHA-256, the only way to learn that a stored id has these identifiers is to try each k. So a complete cure hashes a million places for every such T, and an index of 1.0.0's amounts can spare that only to
transactions that repeat none of them. A model-run review measured those hashes at 0.16 to 0.30 s on one core, and noted that a bank with no derived id from 1.0.0 would need none. Any smaller bound leaves this test with a larger k. The message that was paid twice is always an altered one: a whole resend has its twins in their places, and no id pays twice.

The cure by a scan of the index was not built. At a bank that has such an id, every new transaction with no UETR would cost a million hashes, and a message of a thousand would outlast its timeout.
