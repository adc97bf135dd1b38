# A status request with another `TxId` got `ACSC` just after the switch

**Found by** a model-run test of the switch.

**How it showed.** An offer from before the switch was paid after it. A pacs.028 with its UETR and another `TxId` got its status.

**Cause.** Its height was taken to show a long seal, so its short one was not compared.

**Fix.** The receipt's own seal decides.

**Test.** `RefsTest.aTxIdIsComparedWithAShortSealThatWasPaidAfterTheSwitch`.
