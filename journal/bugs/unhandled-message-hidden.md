# `message send` succeeded and left a return unsent

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** A file held a pacs.008 and a pacs.004. The command printed one `ACSC` and exited with 0.

**Cause.** The gateway rejected the second in an `OrgnlGrpInfAndSts`, which neither the SDK nor the TypeScript client read.

**Fix.** Both list it after the transactions, as `RJCT` with `not_handled`, and the commands fail on it.

**Not chosen.** Refusing the file at the gateway. A resend of one that 4.0.0 had paid would lose its status.

**Test.** `SdkMessagesTest.aFileWithAMessageThatIsNotHandledFailsTheCommand`, and TypeScript's live test.
