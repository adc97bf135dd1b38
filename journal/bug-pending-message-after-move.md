# A pending pacs.008 is paid again after its debtor moves

**Found by** a model-run test of the fixes to the commands. It is open.

**How it showed.** A writer accepted a message and stalled, and the debtor moved. `submit` paid it at the new bank, and the writer woke and paid it too.

**Cause.** `submit` asks the old bank with a read, which covers an open id only at the writer. The spare calls the id unused, and that is taken as final.

**Test.** `KnownSpareAnswersTest.aTransactionThatASpareSaysItsBankLacksNeverPaysThere`, which is expected to fail. It shows the false answer, and not the second payment.
