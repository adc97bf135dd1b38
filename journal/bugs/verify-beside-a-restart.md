# `verify` accepted a voided receipt in the folder of a bank that had voided it

**Found by.** The manual admitted it.

**Cause.** It read only the files that were named, and `finish` left no file of epochs.

**Fix.** `finish` writes `restarts.json` beside the genesis. `verify`, `verify-message` and the TypeScript command follow it.

**What is left.** A verifier that has only the genesis and the receipt has the same bytes before and after the ceremony, and must accept them before. No design tells the two apart. `KnownVoidsTest` shows it.

**Test.** `LostRostersTest.verifyRefusesAVoidedReceiptWithTheGenesisOfABankThatHasFinished` and `command.test.ts`.

**Cost.** Each `verify` there checks the handovers up to the last restart.
