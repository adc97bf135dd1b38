# The ledger credits a payment once

This is the design of version 5 of the rules, and `model/window.py` and `model/stopwatches.py` are its models. Only tests could reach the version until an independent record had passed. New ledgers are now founded on it.

## The problem

With a round trip of 20 ms a payment by message takes 193 ms. The payee's reservation takes 105 of them: 42 for a round of
consensus, and 63 until its feed has reached that height. With the reservation left out, the wait was 88 ms. The reservation
exists only so that two banks cannot both pay one payment, and the ledger can check that itself.

## Options

| Way | Median, p99 in ms | Why not, or what was chosen |
|---|---|---|
| Reserve as the offer arrives, while the payee's system thinks | 189, 232 | It hides the reservation only behind a slow system, and every offer then costs the payee an operation |
| Reserve, but do not wait for the feed | 130, 153 | It misses a copy that was paid unasked in the last 100 ms, and still takes two operations |
| The transfer names the term of the payee's writer, which keeps its acceptances in memory | 88, 106 | With no reservation, 73 of 90 copies that had just been paid unasked were paid again. A takeover at the payee rejects acceptances that have no rival |
| The payee submits the payer's signed offer | Not timed | A bank would be debited outside its own chain, so paying an id once would move into the ledger |
| **The ledger keeps a window of recent sealed credits** | As the third row, by its trips | Any gateway accepts alone. In a prototype of the table it took 7 to 8% of a core and 50 MB at 60,000 credits a second |

The existing `ExpiringTable` took over 110% of a core for the same work, so the window needs a queue of records and a derived
hash index.

## The rule

All banks give one payment the same id, which is its UETR or comes from its `TxId`. So the key is the payee's bank and that id,
and no new text reaches the ledger.

**The payee.** An acceptance signs two more values. `seen` is the height through which this gateway has every credit, and has
found no copy. `branch` is 8 bytes of the hash of the last switch or restart block. The gateway takes `seen`, `branch` and the
version of the rules from one proof of its feed.

**The transfer** is of a new kind, which cannot be linked. It carries `seen`, `branch` and a `match`, which is *half* with a UETR
and *equal* with only a `TxId`. A payment with neither name stays a transfer of the old kind, since nothing can be told of it.

**The window** lists each applied, unlinked transfer that has a long seal, whether or not its payee was asked.

- It has one entry for each payee, id and payer, which is that payer's first. With one for a payee and id, a cent would hide the true credit.
- Its clock is running time. A block adds its step of ledger time, but at most 250 ms, so that an outage ages nothing. It adds
  at least 1 ms, so that the window still drains while ledger time is ahead and stands still.
- No leader can hurry that clock. A member withholds its vote while the window's clock would be over 1 s ahead of what the member's own stopwatch allows.
  What the stopwatch has gained beyond that second is not saved up. [The voting rule](#the-voting-rule) has the details.
- Entries go at an age of 10 s, a whole block's at a time. The `floor` is the height of the last block that went, and begins
  at the switch.
- Each payer has a quota of entries. Nothing is dropped early to make room. Over its quota, a transfer that was not accepted
  pays and is not listed.

**The checks** come after all others, and a decline uses the id up as any other does.

| Outcome | When |
|---|---|
| `already_credited` | An entry of that payee and id has at least half of the amount, or for *equal* that amount. An entry of the same payer always counts, since only a bank that signs without a gateway can have one |
| `acceptance_too_old` | `branch` is another, or `seen` is below the `floor` |
| `quota_exceeded` | The payer has no room |

**The payer** avoids the last two. It takes a verdict for silence if that has another `branch`, or a `seen` below the height that
the payer had proved 2 s before. It then repeats the offer, and the payee signs anew. A new writer does the same for a transfer that
its opening has made void. The writer counts its bank's sealed transfers above the proven `floor`, those not yet ordered too, and
waits at its quota. A new writer takes that count from a proof after its opening. One that has run for under 2 s goes by the first height that it proved.

**The switch.** An acceptance of version 4 can still be paid after the switch, unchecked. Each rests on a reservation at or below the first
height of version 5, because its gateway waits for the feed to reach that reservation, and the feed then shows the switch. So a
gateway of an upgraded ledger looks the payment's reservations up in its own index of ids, once that has passed this height. As a
rule there is none, and it accepts at once. Otherwise it reads the row to its end, and waits for each holder that would hold it back today. It never
writes a reservation again.

An acceptance of version 3 rests on a lease in a writer's memory, and a ledger can skip version 4. So a gateway also accepts nothing until its feed is 10 s past
the end of version 3. The switch closes every bank's chain, as the earlier ones did, which also shuts out a gateway that would still reserve.

**A ceremony.** Under version 4 a batch from a voided block can be ordered again, until its bank's next opening applies. Under version 5 the restart's
block closes every bank's chain, and an opening names the `branch`. Closing alone is not enough, since a voided opening names the last one that was kept, and so
would apply again. A payer drops every verdict at a ceremony, since an acceptance of version 4 names no branch.

A ceremony that voids the switch runs under version 4, and has [that version's bug](bugs/voided-reservation.md). The next switch ends it, by closing the chains.

## What cannot be promised

1. A plain transfer or a posted hold under the payment's id no longer stops an offer if it is credited after `seen`. The same goes for a
   sealed one that was paid unasked by a bank over its quota. The model bounds the gap by the payer's 2 s, and it is usually about
   100 ms. Listing every plain transfer would more than double the cost of executing one, by a guess. The gateway raises an
   alert when its feed shows both.
2. A signed transfer that is ordered more than about 8 s of running time after its verdict can be rejected before a longer deadline. Under a lying leader that is 6 s.
3. The ledger cannot check a verdict. A payer that lies about `seen` or `match`, or uses the old kind of transfer, has paid unasked with its own money. If its transfer is linked or over its
   quota, it is not listed, and an honest rival pays too. The payee's system may have accepted both, so the alert of the first point counts seals that say *accepted*.
4. If one amount is under half of the other, both can be credited, as today. Only a bank's first use of an id counts as a copy, also as today.

## What the model changed

| First idea | What was wrong | Now |
|---|---|---|
| Keep reserving until the feed is two hours past the switch | It holds in a model, but rests on no acceptance lasting over 61 minutes, which the payee checks by its own clock. It also keeps the old wait for those hours | Look at the old reservations, and write none. That needs no clock |
| Look only at the reservations of version 4's own blocks | A gateway reserves in the first block of version 5, and has its feed only up to the block before. The model credits twice | The look includes that first block |
| At most 4,096 more entries go in a block than it adds, even within one height | The payer cannot tell from the `floor` which entries of that height are left. If it counts them all, a payer whose whole quota was in one block waits for ever | A block's entries go together |
| A block adds its step of ledger time, and no more | Ledger time stands still when it is ahead. Every payer would then reach its quota, and stay there | A block always adds some time |
| The payer counts its entries in the window | Its own unasked transfers that are signed and not yet ordered take the room first | The writer counts those too |

Blocks can be 4 ms apart, so with a least step of 1 ms no honest leader ages the window faster than real time. By arithmetic, that holds each payer to a quarter
of its usual rate or less while ledger time stands still. A larger one would run into the voting rule.

## What building it changed

| The design | What was wrong | Now |
|---|---|---|
| An opening names the number of restarts | A second ceremony can void the first, and then has the same number. The model's number counts voided ceremonies too, which no ledger can | It names the `branch`, in the 8 bytes that had the mark of version 4 |
| A writer opens once it has proved the branch | In the simulator, with three sites, the longest wait at the switch was 227 ms, and the earlier switches keep under 200 | It takes the branch from the handover at once, and the proof can only correct that |
| A new kind of operation | Every program that looks for `transfer` would miss payments by message | It has a code of its own in a batch, and is a `transfer` with three more fields everywhere else |
| Records of 40 bytes, each in the lowest free place | Each brings 43 bytes of hashes, and the queue needs 4 more | Eight credits of 32 bytes share a record, and the queue is one of records. No credit stays for 2^16 blocks or milliseconds, so 16 bits hold each |
| The index doubles | A block would wait while millions of entries are hashed again | It gains one bucket with each credit |
| A resend is compared byte for byte | A payment with a renewed acceptance would be a conflict with itself | The check is left out of the comparison, and of the index's fingerprint |
| The payer drops verdicts at a ceremony | A call that is already waiting would be signed by the next life. If the ceremony voided the switch, no member would order that batch, and the bank's chain would stop | The writer signs a check only for the branch of its own opening, and otherwise answers `pending` with `other_branch` |

A page of the feed proves its `RulesStamp`, which has the version and the branch, whether it ends in a block or in the state. `Gateway.window` proves the floor, the bank's count and its quota.

**Quotas.** The ledger cannot know which bank is the largest, so every governor may send a quarter of the burst. A shared pool on top would be smaller, but then a flood could
take what a payer had counted on. Deriving the quota from a bank's share of the log needed no new field, but gave 970 participants 16 million entries.

## The gateways' half

| Part | Does |
|---|---|
| `Lookout` | The payee's `Clearance` once its feed has a stamp. On a ledger that was founded on version 5 it says yes in the same turn |
| `RowWalks` | The walk along a payment's row, which `Lookout` shares with `Reservations` |
| `OfferShard` | Takes `seen` and `branch` from the last page that its own offers have met, at the moment that it accepts |
| `WindowWatch`, `OwnCredits` | The writer's age of acceptances, and its count |
| `SecondCredits` | The alert. It runs only when the index already has another bank's credit under an id |

| Question | Chosen | Not chosen |
|---|---|---|
| Where the payer's duties live | In the writer's admission. A spare's calls and those that a new life signs again all pass there | In the payment's machine, which knows neither what the writer has signed nor when it will |
| Whether the hub checks the age too | Yes, with the same test. A stale verdict wins its gateway no head start, and the offer is repeated after 200 ms | Only the writer. Each round would then follow the last at once, and a lagging gateway could keep answering first |
| Where the window's facts come from | The proof of the bank's head that every gateway asks for twice a second, and one more after an opening | A question of its own for each turn |
| What happens at the quota | The writer holds the transfer, and looks again at each proof. After 2 s it is stale, and is offered again | Answering `pending` at once. Each waiting payment would poll, and none would keep its place |
| When the old reservations are looked up | While the payee's system thinks, once for each turn, and for good | Stopping some hours after the switch, which is the clock that the model had just got rid of |
| A release after the switch | None is written. A rival of an old offer that ended unpaid waits for its deadline, unless its gateway saw that end | Writing one for each declined payment, though next to none has a reservation |

The design missed one case. **A writer that was paused has no news,** so the height that it had proved 2 s before is as old as the verdict that it wakes with. It now signs no check unless it has asked for a proof in the last 3 s,
and after such a gap it goes by the first new height, as a new one does.

A spare's lot ends at its first open answer, so transfers that are on their way can hear `stale_acceptance` too. The machine therefore looks at its ids before it offers again.

**The wait in the simulator** has every trip and timer, and no time for work. Five sites were 20 ms apart by round trip, with the relay in a third. One bank sent 1,000 payments 7 ms apart, and the payee's system answered at once.

| Median and p99, in ms | The payer's status | The payee's credit |
|---|---|---|
| Version 4 | 165, 234 | 228, 305 |
| Founded on version 5 | 71, 77 | 137, 158 |
| Switched to it | 71, 77 | 137, 158 |

**Real processes** ran `sites reference --via messages --rate 1000 --banks 10 --accounts 100000 --seconds 15 --bench='--warmup 35'` on 32 cores, three times each in turn. That times a payment until *both* banks have heard,
so **the goal of 90 ms at the payer is shown only in the simulator.** About 22 cores were busy, the compilers were still at work, and other tenants took 0.4 to 6.5 cores.

| | Median, ms | Worst bank's p99 | Gateways' CPU for a payment, ms |
|---|---|---|---|
| Version 4 | 252, 341, 251 | 366, 580, 354 | 8.5, 8.0, 7.6 |
| Version 5 | 168, 144, 152 | 300, 216, 236 | 8.4, 7.6, 7.8 |

The first run of version 4 rejected 51 payments in its warm-up. What is left of the payee's wait is its feed, which takes about 65 ms longer than the payer's certificate.

**Unasked copies.** On real processes, a bank paid a copy unasked, and another offered the payment the moment that this was certified. None of 60 sealed copies of at least half the amount was paid again, and the ledger itself declined 50 of them.
**Of 30 plain copies, 25 were,** where version 4 pays none. That is the case that was given up.

**Seeds.** The first 200 seeds of the plot `rivals` paid 8,657 offers. The ledger declined 750 rivals, and paid 92 acceptances of version 4 after the switch. No transfer was too old, and nothing was credited twice.
With no check in the transfer the first seed credits twice, and with no look at old reservations the fourth. That plot holds no ceremony. `MessageSeedsTest` holds one on either side of the switch, with no rivals, and `VoidedReservationTest` has a rival of a voided payment.

## The voting rule

A member has an allowance, and each block takes its step from it. `model/stopwatches.py` breaks each of these ways.

| Way | What breaks |
|---|---|
| Charge only the blocks that the member itself has backed | A liar shows its blocks to the members in turn, and spends each one's allowance |
| Charge every block in full | A member that was paused comes back in debt, and cannot vote |
| A member's reading shows the present | A view [inherits 8 s of blocks](bugs/inherited-blocks-hurry-the-window.md) that only liars have backed |
| The allowance grows exactly as the stopwatch does | A slow stopwatch falls behind honest leaders, and nothing ever makes that up |
| An honest leader always stamps the present | A liar empties the allowances and hands over. The next leader's first block then waits for its votes, and that leader gets the blame |
| It stamps the present if its own allowance covers that | The voters learned of the liar's blocks later, and have less |

So the allowance grows an eighth faster, which also covers the tenth that a member's own clock may gain while it is corrected. A liar can use that margin, and so shorten the window from 10 s to (10 - 1) / 1.125 = 8.
The longest step went from 500 ms to 250, since a vote can wait for as long as a step takes to earn. An idle ledger's blocks are 200 ms apart, so it still drains in real time.

**The price.** A member that has just caught up has no allowance, since it cannot tell blocks that it slept through from hurried ones. Its first votes can be up to 220 ms late, and if it leads, it keeps ledger time
still for about 0.6 s. Charging missed blocks against the time that it was away would avoid that. But after an outage every member has been away, and a view can inherit a block that only one of them has backed.
A member that starts has a full allowance, so each start gives a liar up to one more second.

In `HurriedWindowTest` a leader makes a minute up in steps of 250 ms. Under version 4 the clock gains more than the window's whole life, and under version 5 about a second.

## What it costs

All of this is from three runs in turn on a quiet machine of 32 cores, against the commit before version 5. That commit ran twice in each turn.

**Bare transfers,** by `./meridian bench-ledger --blocks 250,6000`, with and without `--rules 5`. These are the median times of a block in ms, with the range over the runs.

| | Before | Now, version 4 | Now, version 5 |
|---|---|---|---|
| 250 transfers | 1.01 (0.94 to 1.99) | 0.99 (0.92 to 1.20) | 1.16 (0.94 to 1.19) |
| The same with undo | 1.03 (0.97 to 1.93) | 0.99 (0.98 to 1.10) | 1.07 (1.00 to 1.14) |
| 6,000 transfers | 2.77 (1.83 to 4.94) | 2.83 (2.49 to 3.26) | 2.72 (2.13 to 3.34) |
| The same with undo | 3.30 (1.98 to 4.71) | 3.11 (2.91 to 3.29) | 2.80 (2.52 to 3.09) |

Every median lies within the range from before. But that range is wide, so these runs could not show a loss of 15%. A bare transfer's path has gained one comparison.

**The window,** by `./meridian bench-window`, which executes blocks 6 ms apart on one thread, with undo and a root for each.

| At 60,000 sealed transfers a second | Of one core | A block's p50 in ms | Its p99 |
|---|---|---|---|
| Version 4 | 7.9%, 8.6%, 8.0% | 0.46 to 0.51 | 0.68 to 0.73 |
| Version 5, with 600,000 credits listed | 13.3%, 16.6%, 14.2% | 0.78 to 0.96 | 1.14 to 1.51 |

So the window takes 5 to 8% of a core, as the prototype did. A credit weighs 52 bytes, where the prototype's weighed about 80. With 30 governors and 969 participants all at their quotas, 7.1 million credits
took 351 to 354 MiB. That raises a node's least heap from 1,905 MiB to 2,543, and the governors' quotas are 70% of the rise. The bound counts the window from the moment that the switch is enacted.

A fault run of 120 s on a ledger that was founded on version 5 broke no promise. That was before the gateways had their half, so its sealed transfers were listed and none was checked.

## An attempt to break it

A model-run review read the model beside the code of reservations and of the switch. Each hole below is now a weakening or a scene.

| Hole | The run | Now |
|---|---|---|
| A leader can empty the window (`rush`) | No rule bounds a block's time from below. After an outage a lying leader makes the time up in 20 blocks of 500 ms, which take 80 ms. Every transfer that is under way is then rejected for good | Members hold the window's clock to their stopwatches. This model has only the effect, and the voting rule has a model of its own |
| Only the first reservation was looked up (`holder`) | The first has lapsed and the second has not. The model read the whole row, and the rule did not | The whole row |
| A switch from version 3 (`lease`) | No reservation is on the ledger, and a short seal is not listed | The wait of 10 s |
| The model let every ceremony end the acceptances of version 4 (`unclosed`, `kept`) | One that runs under version 4 closes no chain. The voided transfer pays after the next switch, beside a rival. So does an acceptance that a payer has kept | The switch closes the chains, and the payer drops its verdicts. Before that switch the second credit remains, and the product has it today |
| The model listed every use of an id, and the rule only one for each payer | A bank pays a cent and then the whole amount under one id | The model follows the rule. Today's gateways ignore the second use too |
| The model waited for a reservation of any amount | A gateway passes one of under half, whose holder can then pay after the larger | The model passes it too |

These held in the model: two ceremonies, of which the second may void the first or the switch, a fourth bank, and uneven amounts across the switch.

These were only argued. A release follows the use of the holder's id, so a kept prefix never has it alone. An index that lags is the weakening `early`. One with a horizon
keeps an id for far longer than an acceptance lasts. An early certificate is as final as any, so `seen` may rest on it. Of a payer's two gateways only the writer signs.

## What making it the default showed

**A payee whose feed lagged by 2 s was paid nothing.** In `StarvedHostsTest`, an offer behind another bank's bulk of 300 was paid under version 4, and ended in `AB05` under version 5. Each acceptance was
stale, so the offer was repeated, which loaded the payee further. The 2 s served two ends, which are now apart.

| End | Rule |
|---|---|
| A plain copy from well before the offer stops it | `seen` is at least the height that the payer had proved 2 s before it first made the offer |
| The window does not decline the transfer before its deadline | `seen` is at least the height of 2 s ago, or else that of 8 s before the deadline |

Raising the 2 s to 6 also passed that test, but would have tripled the first gap and left a long deadline only 4 s for ordering. The model has the strict rule alone. Its careless payers show that no second credit rests on either.

**Three liars of the tests, and a member's warm-up, opened their chains with no branch.** Under version 5 they would have applied nothing, and no test would have said so. An opening must now name one.

**The cost table moved.** With 1,000 banks, gateways send a tenth more bytes in its half second. The bytes are in their reports of certificates, and the cause was not found. The waits are the same.
The table's 234 blocks a second against 204 are chance: over 2 s, two seeds gave 218 and 227 against 216 and 228.

## The model

It has fifteen scenes, with up to 470,000 states each. Each scene must reach what it is for, such as a declined rival or an old acceptance
that pays after the switch. Each of 32 weakenings must break the very promise that it names.

The payee's gateways have no state in it: a verdict may rest on any earlier height. That covers any number of gateways, takeovers and
restores, and it made the search small enough to add plain transfers, payments with only a `TxId`, and the payer's duties. The model has one
id, at most seven blocks and two ceremonies. It has no bytes, no releases of reservations and no horizon.
