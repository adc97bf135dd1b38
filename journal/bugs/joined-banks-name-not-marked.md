# What a bank that joined had paid under 2.0.0 was paid again

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** Oak joined under 2.0.0 and paid messages whose debtor's agent gave its name in `Othr/Id`, or beside an
unlisted BIC. After the upgrade B03 started with the row `member,Oak,B03`, and paid the resends.

**Cause.** [The upgrade](../moved-debtor.md) marked each bank's BIC but not its name. Only a founder's name is fixed by the genesis.

**Fix.** `Inheritance` lists the name of every bank that is no founder. That bank marks it, and every other notes it as another's.

**Test.** `UpgradedRosterTest.noOtherBankPaysForTheNameOfOneThatJoinedBeforeTheUpgrade`.

**Cost.** At the upgrade, one cancel at each bank and one account for each bank that has joined.

That a start took the row is [a bug of its own](row-takes-a-joined-banks-name.md).
