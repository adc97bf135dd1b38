# A second reading of the checks that changed with the fixes

The fixes after `ed45d384` changed 69 existing files of tests, checkers and drills. This page compares each with its former self, by reading alone. No checker was run on a doctored record for it.

```sh
git diff ed45d384 --diff-filter=M -- '*/test/*' testkit/src/main testkit/drills
```

No check that money moves once was eased. Four checkers now also forbid an `RJCT` of what has paid. But they took `PDNG possible_duplicate` as a new end, and each asks too little of it.

## Less strict than before

The first four were tightened after this reading.

| Check | What now passes | What would restore it |
|---|---|---|
| `recordlab/promises.py`, "only a copy is held" | A payment with two texts that are both held for good, with nothing paid or rejected. Its payer stops at `possible_duplicate`, and the check asks only that another text exists. It used to ask for a payment | Require that the case has a payment, or another text of that bank with a final status |
| The fault run: `Correspondent` and `Reports` | "`PDNG`, this id has already applied" ends the resends, and `Reports` drops every `PDNG`. So it may be said of an id that never paid, or of the very wording that was `ACSC`. As `RJCT AM05` those were "a duplicate of nothing" and "a resend with another status" | Keep those reports. Require a payment, and that it was of another wording |
| `StatusReports.held`, in the simulation | An unchanged resend of what was `ACSC` may be held. As `RJCT AM05` that was "was ACSC and then RJCT". It does check that the id has paid | Require that no `Sent` is both held and `ACSC` |
| `TravellingMessages` | A text with the same content may be told only where its like has paid, before or after its `ACSC` | Require that the first text, sent again, is not held once it has been `ACSC` |
| `MessageHorizonTest`, the message whose credit is forgotten | A paid message is now kept, so the resend has nothing to deliver. The test no longer shows that a resend restores such a message, which is the cure for one that the preview gave up | Add a case in which both banks have lost the message |

## Eased on purpose

| Check | Change | Verdict |
|---|---|---|
| `scripts/short-chaos`, `--expect-slow-starts` | The wait that begins when restarted processes listen fails at 25 s, where it failed at 10 s. A miss is printed | It has been [taken out again](checks-of-real-processes.md). The README lists that miss. CI no longer notices a cold start that slows from 9 s to 24 s. All other waits keep 10 s |
| `SwapTest.shortPausesRestartsAndOutagesCostNobodyASeat` | Its rounds are 60 s apart, where they were 2 s apart | Follows [the new rule](outages.md), and still covers the promise about one pause |
| `SpreadTest.noSeatMovesToAStandbyThatKeepsFallingBehind` | A seat between 15 and 25 s, where it was within 5 s | Follows that rule, and has a bound on each side. The member's case keeps 5 s |
| The drill `upgrade`, and the earlier spare of `RulesSwitchTest` | They start from the preview, where they started from 5.0.0 | Matches the promise of a rolling upgrade from the previous release only. The drill no longer runs 5.0.0 beside this build |
| The drill's `status` | It tries for 10 s, where it tried twice | The limit on a bank's wait is unchanged |
| `StatusRequestsApiTest`, the offer whose text is lost | No longer a known bug. It asserts the payer's answers, and only `RJCT` for the payee | The payee still hears `TM01` for that offer, but refunds nothing |

## As strict, or stricter

| Check | Why |
|---|---|
| `Reports`, `StatusReports.refunded`, `TravellingMessages`, `promises.py` | Each newly fails on a payment that is both rejected and paid. `Reports` does so only in runs with faults, and `promises.py` leaves returns out |
| `Nemesis` | A start is excused only if a process was killed |
| The drill `upgrade` | It also requires the old build's node to follow the switch |
| `BankSystems`, `MessageDesk`, `SimIndex` | They admit a closing only for an id under which a message was sent. Only the new `SharedFateSeedsTest` turns the `Agreement` off |
| `AcceptedOffersTest` | A known bug became a plain assertion |
| The tests over HTTP, `DeciderTest`, `VerdictTest`, `SdkMessagesTest`, the TypeScript test | `RJCT` became `PDNG` where the manual now says so. No balance changed. `IsoApiTest` compares the status alone, where it also had the code |
| `UnaskedLotsTest`, `StatusRequestsApiTest.aCancelOfAUetr...` | They reach the same state by a cancel with no names, since a rejection no longer leads there |
| `RecordedReadingsTest` | It maps one changed status back, and compares the rest as before |
| All others | New signatures, new cases or more releases |

## The model and the code

`model/fates.py` agrees with the code on what it covers. The writer looks at both ids of each name, and at its open operations, before it signs a transfer, a rejection or a closing. The model leaves these out:

| Left out | In the code |
|---|---|
| Returns | A return that no credit fits has no names, so its rejection takes none. A copy that had lost or gained a `RtrId` paid after `RJCT NOOR` on real processes. Every rejection of a return now takes its names |
| Answers that do not pass through `Finality` | `meridian queue cancel` printed `RJCT` for a bare cancel, which is the model's weakening "bare". That [has been changed](bugs/queue-cancel-says-rejected.md) |
| Several texts under one id | A rejection takes the names of its own text. A resend with the same content and a new `MsgId` hears `RJCT` with no closing. If it has no `TxId`, a copy of that resend which loses the UETR can pay, as real processes showed |
| Names that depend on the directory | A rejection for an unknown debtor cannot take the name that has the debtor's account. A copy with no UETR that also gives its agent by another kind of identifier may then pay. This was not run |
| The text that the record keeps | It lacks the flag and the neighbours of its message. So the closing of a lost offer can release a flagged copy whose original has paid, or hold a payment for good as the copy of its neighbour. Real processes showed both |
| Progress | The model does not ask that some text ever gets a final status |

## After the work on the speed of messages

This part compares the tests that changed after `7063c0e9` with their former selves, again by reading, and by someone who wrote none of them.

```sh
git diff 7063c0e9 --diff-filter=MD -- '*/test/*' scripts/mutants testkit/src/main
```

No check of money, durability or an answer was eased. One check was lost with its class, and has been put back.

| Check | Verdict |
|---|---|
| `BeatPoolTest`, now `CrewTest`: loops that hang, a task that throws, the order of tasks and timers | As strict. The first two have the same steps. The third posts 2,000 tasks, with pauses on both sides of the patience, where it crossed the beat's beginning and end |
| `BeatPoolTest`, a thread for each job at once | Weaker by design, since a job now waits for the patience. It has 200 jobs where it had 3, and a new case shows that a chain of jobs waits for no clock |
| `BeatPoolTest`, a socket that moves to the pool and closes there | No socket moves any more, and `SharedThreadsTest` serves one beside loops that hang. But the closing of a `RelievedEventLoop`'s sockets had lost its check. `SharedThreadsTest.aThreadThatEndsClosesItsSockets` restores it |
| `BeatPoolTest`, fewer calls where CPU is short | That rule is gone. `CrewTest` and `GatheringTest` check both sides of the one threshold that replaced it |
| `BeatLengthTest`, now `GatheringTest` | As strict on growth, decay and an unknown load, with exact lengths. "One busy moment does not make it long" has no heir. It still holds, since one full reading gives 12 ms and not 24 |
| `PostOfficeTest` | The old case asked for [the bug](bugs/letters-lost-at-a-swap.md): that a standby drops letters as soon as it has a seat or is behind. Three cases replace it. They keep each old bound for the time after the notice, and also count the answers. The way from standby to behind to member is no longer walked |
| `DoorTest` | Stricter. The handler may run once for six refusals, where it ran twice |
| `SharedFateApiTest` | Stricter. A known bug became a plain assertion, and has one more |
| `DeciderTest`, `LostElementsTest`, `ShortForms`, `MirrorTest`, `HungStoreTest`, the mutant `six-votes-make-a-certificate` | The same checks through new names |
| `TranslatorTest`, `LongHistoryTest`, `OpenIdsTest` and all others | They only gain assertions or cases |

No test shows that `Crew` adds one thread at a time for the first 40 ms of a wait and one for each job after that. Either alone would pass.
