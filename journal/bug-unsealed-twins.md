# An altered message paid a twin of release 1.0.0 again

**Found by** reasoning about twins.

**How it showed.** 1.0.0 paid `[flawed, A]` and left the first id unused. `[A]` under the same identifiers then paid A
again.

**Cause.** Only the first id was asked whose the ids are.

**Fix.** On a ledger that 1.0.0 founded, the 16 ids behind an unused first id are looked at. If one holds an unsealed
transfer that the request does not have in that place, the first id is rejected as `id_reused`, and with it the other
twins. **It is still open where 1.0.0 left the first 17 ids of one set all unused.**

**Test.** `UnsealedTransfersTest`, which also shows what is open.

**Cost.** On such ledgers, 17 searches of the index for each transaction with no UETR, and a proven head for each 8,192
searches.

**Not chosen.** Each id is a hash of the identifiers and a place, and 1.0.0 stored neither, so a place can only be
tried. A file may have a million, and trying all would cost that for every such payment. Searching by accounts and
amount finds last month's standing order too.

A second look found no affordable cure either. The search can be kept to transactions whose accounts and amount 1.0.0
paid under some derived id, but that takes a new index of all its blocks, without which nothing could be paid, and then
a million hashes for every standing order. Keeping it to messages from before the upgrade misses a file that was made
again, which is how a twin comes to move. Both were weighed by argument, and not built.
