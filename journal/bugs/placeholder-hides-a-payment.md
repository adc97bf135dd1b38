# `NOTPROVIDED` as `OrgnlMsgId` got true returns rejected

**Found by** a model-run test of returns.

**How it showed.** Beside an id as `OrgnlClrSysRef`, the return was `RJCT NOOR`. Beside a place, the returns of two payments shared an id, and the second was `RJCT AM05`.

**Cause.** The placeholder was taken for the name of a message.

**Fix.** Beside either, it names nothing.

**Test.** `SealsApiTest.aPlaceholderForItsMsgIdDoesNotHideAPayment`.
