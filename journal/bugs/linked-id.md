# `cancel` said `cancelled` for linked transfers that had paid

**Found by** two model-run tests, of the clients and of a bank's books.

**How it showed.** After `pay-linked --id X`, `cancel B01 X` exited 0. The other order paid under a cancelled id.

**Cause.** Every transfer had an id derived from X, so X, the only id that the command named, was not on the ledger.
`account` with several accounts did the same.

**Fix.** The first operation has the command's id. A linked group is signed whole, so that id speaks for all of it.
`account` sends its first operation alone, and stops if that id is cancelled or another's. Earlier releases derived the
first id too, so a command that is given an id looks up the derived one and uses it if it is taken, and `cancel` looks
at it before it says that nothing was paid.

**Test.** `HeldIdsTest`.

**Cost.** Two proven lookups for a command with `--id`, one for `cancel`, and one more certificate for `account`.

**Not chosen.** Relying on the group's later ids to stop a repeat fails for a group of one. Cancelling the derived id
along with X leaves no way to tell a group that an earlier release paid from one that this release did.
