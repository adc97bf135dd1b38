# A copy paid again if it gave a member id for a BIC

**Found by** a model-run review of the limits.

**How it showed.** Two transactions with one `TxId`, date and amount both paid if their `DbtrAgt` had no identifier in common.

**Cause.** Identifiers that could not be compared were taken to disagree.

**Fix.** A payment leaves one more name: its `TxId` with its debtor's account and the kind of its agent's best identifier. A copy looks under the other kinds, and is `PDNG`, `possible_duplicate`.

**Not chosen.** Asking whether the names of the `TxId` and of the message lead to one transfer. That misses a copy with a new `MsgId`, and a name has only its first holder.

**Cost.** Eight bytes and one entry of the index. A seal also had room for only six names, and dropped the marks of a loose day. It now has room for all eleven.

**Test.** `CopiesTest`, which spells an agent in seven ways, and its `aSealHasRoomForTheLastOfItsNames`.
