# A directory with the title `BIC,IBAN,Directory` was refused

**Found by** a model-run test of [the fix for rows above the header](agents-above-the-header.md).

**How it showed.** Release 2.0.0 read the file. The upgraded gateway said that row 1 looked like data, and did not start.

**Cause.** Any line of three cells counted as a row if it had `bic` or `member` in the column `type`.

**Fix.** `AgentLines` looks at the other cells too. The line is a row if one of them names a bank of the roster, however wrong the rest is. Since a gateway may start from an old roster, it is also one if it would be
sound for a bank that has joined since, unless its identifier or target is a word such as `IBAN` or `Directory`.

**Test.** `DirectoryTest.aTitleMayBeginWithATypeIfItIsNoRowOfAnyBank`, whose seven titles failed before.

**Cost.** `Member,Routing,Table` is still refused, naming the row: it is just how the member id `Routing` of a new bank `Table` is written.
