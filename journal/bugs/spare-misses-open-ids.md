# A spare called an id unused that its writer was paying

**Found by** a model-run test of pacs.008. Its test was later removed with the code that acted on the answer, and a second model-run test noticed that nothing had replaced it.

**How it showed.** A transaction was on its way to the ledger at the writer. The same one, sent to the spare with an obstacle such as a moved debtor, was `invalid` and not `pending`.

**Cause.** A spare answered `usedAmong` from its own index, which holds only certified ids.

**Fix.** It asks its writer, as it does for one lookup.

**Test.** `SpareAnswersTest`, the removed test without its mark.

**Cost.** A trip through a member for each 8,192 such ids. A spare that reaches no writer and cannot take over leaves them `pending`.
