# A ceremony changed a statement under the same ids

**Found by** a model-run test of the operator's tools.

**How it showed.** A ceremony voided a payment and the close of its day. The day's new camt.053 had the same `MsgId` and `Id`, so a receiver that drops duplicates kept the voided one.

**Cause.** The ids were made of the day or of heights, and a ceremony uses both again.

**Fix.** They end in the number of the last ceremony that may have replaced one of the statement's blocks, by the rule that the feed has.

**Not chosen.** The number of all ceremonies, which would give every old statement a new id. And the plan's last height, since a block that a plan keeps may be the rival of a lost one.

**Cost.** A statement that ends between the state on which a ceremony built and its end gets a new id, even if nothing in it changed. So does one from after a ceremony that 4.0.0 has already given out.

**Test.** `ConsortiumTest.banksFoundALedgerAdmitAnotherAndRestartItAfterLosingTheQuorum`.
