# A payer could make two messages for one seal with 2^72 work

**Found by** reading the project's own journal.

**How it showed.** A seal with a name kept 144 bits of its hash. No collision was made.

**Cause.** The name took eight of its 32 bytes.

**Fix.** From version 4, names and a payee's code follow all 208 bits. At first a payer could still write a short seal, or spoil the end of a long one, since everyone compared only what a ref covers. Now the payee's gateway compares all 208 bits with the offer or its ticket, and `verify` and `verify-message` refuse fewer. Refusing a short seal a minute after a switch was wrong: a model-run test paused an honest gateway across it, and its paid offers were `RJCT` at the payee. So the payee refuses short seals only on a ledger founded under version 4. On an upgraded ledger those two commands must pass old receipts, which do not show the version of the rules, so there they name the weakness of a short seal. An offer's ref keeps 128 bits, since it must fit 35 characters. So a signed verdict, and an outcome that a gateway tells by `ref` alone, are no stronger than that. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `SealTest`, `SdkMessagesTest.aSealThatKeepsOnly144BitsPaysNoOfferAndProvesNothing`.
