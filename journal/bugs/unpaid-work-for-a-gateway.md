# A gateway could cause three kinds of work without being charged

**Found by** reading, in a model-run test of what one bank can do to the others. None was shown on real processes.

| Work | Cause | Fix |
|---|---|---|
| Hashing batches | A batch is hashed as it is decoded. One under a wrong key, or a repeat, was then dropped free | Each operation is charged to the sender, and given back if the pool takes it. Beyond 500,000 a second its batches are dropped undecoded. A watcher decodes none |
| Checking the signatures of gateways that join a connection | Each new connection had a fresh allowance | The allowance is the dialling bank's |
| Refusing questions | The lane for questions had no rate | It has one for each bank, at three times what a node answers |

**Cost.** A member that gets over 500,000 of one bank's operations a second only after they were ordered fetches some from the leader.

**Tests.** `HostileBankTest.largeBatchesThatAreOfNoUseAreSoonDroppedUnhashed` and
`ReadingTest.aBanksSessionsShareItsRatesOfQuestionsAndOfJoins`.
