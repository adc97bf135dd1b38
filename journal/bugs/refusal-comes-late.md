# A gateway can refuse later than 2 s into an outage

**Found by** a model-run attempt to hold the fault run to the promised 2 s. It had allowed 5.

**How it showed.** In two fault runs on a loaded machine, writes that were sent 2.15 and 2.18 s into the outage were still `pending`. In 40 simulated outages of four members, a writer said that it could pay for up to 2.4 s, and a spare for up to 3.6 s. Every answer was true.

**Cause.** A gateway counts from when it checked its newest certificate, and not from when that was made. An idle one passes over most, and then fetches the last by a poll. A spare hears of it later still.

**Not fixed.** Neither option was built.

| Option | Against it |
|---|---|
| Date a certificate by the ledger's clock | A block is certified long after its time in an overload or a change of view. Gateways would then refuse while the ledger runs |
| Date it by when a member first sent it | That word is unchecked, and it helps no spare that heard nothing |

**Test.** `PromptRefusalTest` is expected to fail at 2.1 s, and holds a writer to 3 s.
