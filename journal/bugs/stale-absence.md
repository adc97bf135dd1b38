# A command took a stale "no such account" as final

**Found by** a model-run test of the clients on real processes.

**How it showed.** `balance --own-floor` at a gateway that was cut off said that an account did not exist, with no height, while the spare had its balance.

**Cause.** The commands turned a 404 into a failure without its headers, so they never saw `meridian-stale`. The TypeScript client did.

**Fix.** A stale 404 is passed over like any stale read. If it is the best answer, the message names its height.

**Test.** `GatewayCallsTest.soIsAStaleAnswerThatThereIsNoSuchThingWhichThenNamesItsHeight`.
