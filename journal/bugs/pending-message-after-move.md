# A pending pacs.008 is paid again after its debtor moves

**Found by** a model-run test of the fixes to the commands.

**How it showed.** A writer accepted a message and stalled, and the debtor moved. `submit` paid it at the new bank, and the writer woke and paid it too.

**Cause.** `submit` asked the old bank with a read, which covers an open id only at the writer. The spare called the id unused, and that was taken as final.

**Fix.** No payment rests on such a read any more. The id stays the former bank's for good. [The moved debtor](../moved-debtor.md) has the rule and its cost.

**Test.** `MovedDebtorsTest.whatTheFormerBankCanStillPayNoOtherPays`.
