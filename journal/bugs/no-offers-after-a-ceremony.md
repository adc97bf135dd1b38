# After a ceremony a bank could not be paid by message

**Found by** a model-run test of the operator's tools.

**How it showed.** A participant's gateway ran on through a ceremony that voided only empty blocks. It was healthy and paid, but every offer to it ended in `AB05`, for good.

**Cause.** The reader of the feed looked for a `RestartedException` in its failure's cause, and the failure was that exception itself. It asked again every 100 ms, and logged nothing.
No test held a ceremony while an exchange lived, since the simulator began and ended exchanges with code of its own.

**Fix.** [A restart ends the exchange's life](voided-credits-in-the-inbox.md), so the reader handles none. One that has failed for a minute says so in the log. The simulator now runs the product's `Lives`.

**Test.** `MessageSeedsTest`, in which two participants' gateways run on through a ceremony.
