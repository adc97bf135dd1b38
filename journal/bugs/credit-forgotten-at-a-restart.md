# A restart made the payee's gateway forget credits for good

**How it showed.** A payer paid the id of an open offer in another form, and the payee's gateway was later restarted. It then called the credit `RJCT`, refused its return with `NOOR`, and let another bank pay the same UETR. In one run, 88 of a sample of 400 credits were wrong.

**Cause.** `Credits` told its listener of each credit before it stored the page. The listener stored the offer's rejection at once. The index has no log, so a flush between the two writes kept the rejection alone. The next life took the credit for a second use of that id, and skipped it.

**Cure.** The page is stored first. A rejection at the very place of a credit no longer counts as an earlier use, so the order is not the only guard.

An index that is already harmed is mended in place by `CreditRepair`. It looks for `AM05` rejections with no credit beside them, and reads only their heights from the feed. Each write keeps a copy of the position under a key that 5.0.0 does not know. If the two differ, 5.0.0 wrote last, so going back and forward again is noticed too.

**Not chosen.** A new name for the folder would lose the parties of offers, and a large bank would take no offer for days while it read its whole feed.

**Cost.** One pass over the index at the upgrade, during which that gateway hands out no offer. An index of 5 million credits took 6.8 s of CPU.

**Test.** `GatewayDiskFaultsApiTest.aCreditThatTheIndexHasForgottenIsFoundAgain` and `DamagedSpoolTest`.
