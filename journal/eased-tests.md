# Tests that were eased, and how strict they are now

A model that had changed none of these tests compared each easing with the test as it stood at 2e2ed7a2. Where a figure is given for an old assertion, that assertion was run against this build. The rest is from reading.

## Restored

Three of these old assertions fail on this build, so they are back as expected failures.

| Test | The easing | The old assertion on this build | Now |
|---|---|---|---|
| `MessageHeadroomTest` | A cold stall that must refuse nothing fell from 1,000 to 500 ms (35a270ea). A pause fell from 250 to 50 ms | The same commit made each message pass the thread six times. In that model 1,000 ms refuses 193 messages. In the old model it refuses none | The old case is back beside the new one. The pause has been 250 ms again since 3508ded3 |
| `FloodTest` | The count of served and refused arrays got a margin of 5 (50169cbd) | 5,004 for 5,000, because some wait at each end of the span | Exact again, with those that wait counted |
| `FloodTest` | The flood's queue had to be empty after 1 s. It may now hold 42 arrays after 2 s | **Fails:** 221 wait after 1 s, and 22 after 2 s | An expected failure in `SlowedNeighbourTest` |
| `SlowedNeighbourTest` | Deleted while its bug was open (50169cbd) | **Fails.** `FloodLimit` has a fixed pace, and never learns of a neighbour's wait | Back as an expected failure, at the level of two doors |
| `ProcessHeadroomTest` | A warm process under a light load had to begin three files. Now only one that has lately been busy must | **Fails:** it begins one | An expected failure in `UnprovenRoomTest` |

## Still looser

| Check | What is lost | What would restore it |
|---|---|---|
| `scripts/short-chaos` | It counts the 10 s from when processes listen | Drop `--from-listening` |
| CI | It runs one seed of the fault run, and only checks that the mutants still fit | More time |
| `FloodTest` | Two cases are gone in which a flood's pace rose while no neighbour was slowed. So is that behaviour: a flood is held to 40,000 transfers a second, however idle the process is | The feature. The tests cannot come back without it |
| The drill `upgrade` | `up` waits for a warm spare (6fc972df), which is a real cure for an upgrade. But the drill no longer meets a cold spare, and the known issues still name it as the test of that wait | A step that kills a writer just after `start` of its spare, or "None" in that row |
| `ShortSealsApiTest` | Three of the eight cases that it inherited are no longer tried on a payment with a short seal: a return that gains or loses its `RtrId`, a return against each identifier of its offer, and a wrong `MsgId`. Upgraded ledgers have such payments | The first needs one more account in `payAsEarlierReleasesDidAndSwitch`. The other two need an offer's parties as an earlier release kept them |
| `CopiesTest` | No ledger that was founded under version 2 is tried | The value 2, with the debtor's agent set to the bank as before 308ef882 |
| `OwedCreditsTest` | Credits had 2 s, and have 24 s. That is right for its credits, which have a pacs.009's seal and so wait 10 s for their message, in two lots. But it no longer shows that more credits than the tray holds come promptly | The same story with a pacs.008's seal, and 2 s |
| The drill `message-overload` | Nothing: it judges a cold process from its first second again (87d09840). But it has still never run to its end, and shorter runs miss its 80%, as the known issues say | One whole run |

## As strict as before

| Test | Why |
|---|---|
| The warm-up of the drill `upgrade` | Only the previous release runs during it. The load never pauses once it is over, and every later lapse counts. Wrong answers, the books and the payees' credits are checked for the warm-up too |
| That drill's switch | It switches the rules again, since the preview knows only version 4. Running it with little beside it changes the machine, and not its limit of 10 s |
| The other five cases of `ShortSealsApiTest` | Two are there again. Two are of plain transfers, which have no seal, and `SealsApiTest` has them. One needs an offer under version 3, which this release never makes. Its old payments are written by the test, so only the recorded archives show that real releases wrote those forms |
| `CopiesTest` | Random copies of short seals are back (9a9b7a3e). The largest request tested that pointers overflow a submission, and nothing writes those pointers any more |
| `SpellingsWithShortSealsApiTest` | It demands one exact answer, as before. The answer changed because `RJCT` was wrong: a short seal cannot tell a correction from a resend that has lost an empty element. A correction under a long seal has since become `PDNG` too, [by design](one-fate.md). Another amount must still be `RJCT AM05` |
| `MessageSeedsTest` | It waits on only for a message that the gateway did hand out and the test's own system dropped. That must come again within the first limit. A message that is never handed out fails as soon as before |
| `OneWordTest` | The longer `slowness_millis` keeps the pausing member seated, so views are watched for the whole minute. It no longer shows that such pauses cost no seat, and by the present rule they do |
| `SwapTest`, `MemberWatchTest` | The rule changed, and both bounds moved with it. The spell that must cost no seat fell from 15 to 5 s, and the time to replace a slow member from 40 to 15 s. In the unit test the window between the two narrowed from 15 to 3 s |
| The benchmark of messages | Its exit code still counts a time-out in the warm-up. Its figures are not comparable with those before 4f757f18: they are of a warmer gateway, and of a payer that resends hopeless payments last |
| The tests of the old stores | Seven classes went in 965cfa69. By their names, the cases are in `StoreFaultsTest`, `MigrationTest`, `CreditRowsTest`, `StoreBackupsTest`, `DamagedStoreTest` and `HungStoreTest`. Only a few bodies were compared. Three have no successor, because their subject is gone: the old index's flag of a check, its scan in parts, and a mark that twins shared |
| `EncodingsTest`, `EarlyAnswersTest`, `UnknownFateTest` | d90c10e2 restored them. Since 43436b61 a story fails if its fault never strikes |

## The latest changes to the fault runs

The option that this section judges was [taken out again](checks-of-real-processes.md) because of it.

**`--expect-slow-starts` is an easing.** For the wait that follows each restart of killed processes, the limit of the run is 25 s in place of 10. The constant is unchanged, a miss is printed, and no check of a loss or a wrong answer is touched. Every other wait keeps its 10 s, and `ServiceVerdictTest` shows that. It falls short of an expected failure in four ways:

- It goes by *when* a wait began, and not by its cause. One bank that is back after 11 s while the others pay passes too. That is the open bug of unknown cause in the README, and it is how [the starved bank](bugs/bank-starved-on-a-shared-thread.md) was found.
- No page shows the cause of the misses that it excuses. The run passed 13 times of 13 on the preview, so they may be a regression.
- It passes whether the miss comes or not, so nothing will say when it can go. No test shows that 26 s fails.
- The README's row speaks of a blackout and names the drill `blackout`. The option also covers the restart after a lost quorum. That drill is not in CI, so no real processes are held to the 10 s after a restart there.

The run also went from 8 cores to 16, with nothing beside it. If that alone makes it pass, the option should go. Otherwise it should excuse only a wait in which no bank was served.

| Other change | Verdict |
|---|---|
| `Nemesis` records a start only if a returning process had been killed | Stricter. A thaw or a healed link is no longer excused as a start |
| `Reports` fails a payment that was both refunded and paid | Stricter. It is off in runs with no faults, so it does not cover an upgrade, where [that can happen](../docs/earlier-releases.md) |
| The drill `upgrade` asks a node for its status for up to 10 s, where it asked twice | Looser, but of no promise. The banks' waits are timed apart from it |
| That drill checks that the late node follows the switch | Stricter. That node is a watcher, so no member of the preview leads after the switch |
| `RulesSwitchTest` plays a spare of the preview at the switch to 5, in place of one of 4.0.0 | The same assertions, for the release that is now the previous one. The writer now refuses a spare of 4.0.0 always, and this test does not show that |
| Each stage of CI has a time limit | Stricter |
