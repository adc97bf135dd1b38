# A gateway started with a row that gave a joined bank's name to another

**Found by** a model-run test of the second round of fixes to pacs.008.

**How it showed.** A reload refused `member,Oak,B03`. A restart took it, and messages that named Oak then meant B03.

**Cause.** Rows were checked once, against the roster on file, which may lack a bank. Nothing looked again when the proven roster came, or when a bank joined later.

**Fix.** The table is built anew for each roster, and there a name or BIC with two meanings stands for no bank. The gateway logs the row. It cannot refuse to start, since it does not know yet, and
stopping every pacs.008 for one row would let an admission stop a bank.

**Test.** `DirectoryTest.aNameOrBicOfABankThatHasJoinedStandsForNoOtherBank`.

**Cost.** Until the row is put right, a creditor's agent that has only that identifier is `RJCT CNOR`.
