# `message send --report` lost the payees' signed verdicts

**Found by** a model-run test of the clients, by reading.

**Cause.** A bulk is sent again until all of it is final, and only the call that heard a verdict gets it. The SDK kept each status from the call that ended it, but the text of the last call alone.

**Fix.** The text is merged in the same way.

**Test.** `SentTest`.
