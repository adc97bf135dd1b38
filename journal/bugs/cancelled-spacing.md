# A cancelled pacs.008 was paid once its spaces were tidied

**Found by** a model-run test of pacs.008, on real processes.

**How it showed.** `INV  1` was not yet due, was cancelled and was reported `RJCT`. The same message with `INV 1` was then paid.

**Cause.** A spacing took the [tidy id](spaces-in-an-identifier.md) only when the gateway was about to use its own.

**Fix.** It also takes it while it waits, and when its own id turns out to be cancelled (`Spacings`). A cancel of an id whose message no gateway ever saw stops only that spacing: the id is a hash, and shows no identifiers.

**Test.** `OneSpacingTest`.

**Cost.** A waiting transaction with surplus spaces adds its cancel early, and must come again in the same spacing.

**Open.** While the winning spacing of a message waits, its id is unused, so a copy that gives the cancelled one that spacing pays it. A later test found this, too late for a cure. `norIsWhatWasCancelledBesideATidyOneThatWaits` is expected to fail.
