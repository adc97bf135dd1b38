# The payer as one machine for each payment

This is step 4 of [the engine](engine.md). **The goals of 0.3 ms and 60 KB are not reached, and 15,000 a second was not tried.** [The figures](#figures) say what is known.

## The problem

A request was one chain of futures over arrays, in `Settler`, `Attempt` and `Offering`. Each payment of it made its own look at the ids and its own submission. A resend began a second chain, which asked the nodes again.
And `/v1/pacs.008` asked a node for the chain's head before it signed anything, which an earlier study timed at 30 ms with a round trip of 20.

## The machine

`PaymentMachine.next` takes a state and an event, and gives the next state. To enter a state is to ask its one question, and exactly one event answers that. So the state is also the effect, and no answer can come late or twice.

| State | Waits for |
|---|---|
| `Glancing` | Whether this gateway knows any of its ids to be used |
| `Looking`, `Searching`, `Fetching` | Which are used, what earlier releases have paid, and what those ids hold. `Decider` then decides anew |
| `Confirming` | A roster that is new enough to call its payee suspended |
| `Asking` | The payee's verdict |
| `Saving`, `Telling`, `Doubting` | The disks that keep the message of a pacs.009 or a return |
| `Submitted` | The ledger's answer |
| `Behind` | The end of its file's submissions |

A usual payment goes through `Glancing`, `Asking` and `Submitted`. If the writer finds its acceptance [stale](window.md#the-gateways-half), it goes back through `Looking` to `Asking`. The caller's thread reads the XML and derives the ids. The shard sorts a turn's questions into *lots*, and makes one call for each. A new offer's glance [needs none](fresh-payment.md#the-glance-with-no-trip).

## Decisions

| Question | Chosen | Not chosen |
|---|---|---|
| Where an open offer waits | On the hub, in `Offers`, which gives the machine one last event | `Queued` and `Offered` on the shard, as first designed. A verdict names only a `ref`, and a payee has one pace, so the hub needs the table anyway. Each offer would have crossed between the threads four times in place of two |
| Where `/v1/pacs.008` runs | On a `BankPayer` of its own, on the same threads | In the life of the bank's messages. A bank that never sends any would then open lines and index its credits |
| The deadline of a lot | Offers go on after their calls, so they take the latest. Others share a lot only within a 64th of their time, and take the earliest | Always one submission a turn. It answers only once it has every answer, so a call of 100 ms would wait for one of 10 s |
| What a resend shares | A final answer, or an obstacle. If the machine ends as pending, the resend begins anew | All of it. A resend with 25 s would hear `timeout` when the first call's time ended |
| Whether unasked transactions join | No, since the index of ids replays them | Joining would have to reconcile turns and timeouts, and would save nothing |
| A defect in one payment | It fails the calls that wait for that payment | To let it throw. A shard's thread serves all banks of the process |

None of the other ways was built.

**The round trip of `/v1/pacs.008` is gone.** A new transaction now takes a local glance, and the writer finds whatever that misses, by its rivals. Two cases needed more:

- A file whose transactions have a crowd's claim, or ids of earlier releases, still asks the writer first. What is found under those may not stop the payment, which would then be submitted again after its successors.
- A spare may not know of a rejection yet. The writer then replays it, with no word of a copy that has paid since. So a replayed rejection that the glance has missed gets a full look before it is answered.

**Futures that remain.** `LedgerCalls` keeps its chains for the reads that a resend or a return needs. So do the deposit of the secret, and `Vouchers` for inquiries and for the hint after a rejection. An accepted payment meets none of these.

## What went wrong

- **The first version let go of a bound on memory.** It charged a payment to the allowance when its machine began. But a call can wait up to 10 s before that, for the bank's secret or for the register, and a short call is answered meanwhile. Resends could then have [filled the heap](bugs/resends-fill-the-heap.md) again. Reading the code found it, and `JoinedResendsTest` failed before the fix.
- **Seed 8 of `MessageSeedsTest` called a credit lost.** A trace showed that the inbox had handed it out five times in the last two minutes, and that the test's own system had dropped each page by chance. The test now waits for a message that it has itself dropped to come again. A second, model-run review accepted that change.
- **A test of two transactions with one UETR proved nothing at first.** It passed with the rule removed, since a payee holds back a rival offer by itself. The second transaction now goes to another bank.

Each of the other new tests in `JoinedResendsTest` and `UnaskedLotsTest` was seen to fail with its rule removed.

## Figures

One gateway process served five banks, beside four members and a standby. `bench --via messages` sent its usual messages without TLS, and async-profiler sampled 7 s after about a minute of warming.
A figure is for one payment, as payer and payee together. Each row is one run. The machine's load was 60 to 120 on 32 cores, so **the times are too high by an unknown factor, and decide nothing.**

| Build | Payments a second | KB to settle | KB to translate | KB in all | ms of CPU in all |
|---|---|---|---|---|---|
| `58943874`, just before the machine | 800 | 52 | 10 | 244 | 2.7 |
| `c2929ecc`, the machine | 4,000 | 42 | 11 | 217 | 1.6 |
| `75f02e9e`, with less garbage and other flags | 800 | 32 | 5 | 220 | 2.2 |

*To settle* is all that is allocated under the payer's classes, with the names of copies. The rates differ, and a gateway's cost for each block counts for more at a low one. So only the two middle columns can be compared across all rows.
The last row has three changes together: the flags below, others' work on the XML, and these:

- An offer's letter is written into a buffer of its size. It took 7 KB for a message of 1.6.
- The payer no longer looks for the creditor's account, which only the payee's gateway can find.
- A short ASCII text is hashed without a copy, and a request no longer copies the roster's names to see whether the directory is up to date.

Five more runs, at loads of 84 to 350, had time-outs. Three of them ran side by side, one for each build, and certified next to nothing. They show only that a gateway with no CPU fails.

**One flag cost more than any of this.** In a hot loop on a message of 1.2 KB, with the best of 60 rounds:

| Flags | Reading, µs | Writing the offer's text, µs | Its KB |
|---|---|---|---|
| None | 27 | 3.5 | 4.4 |
| Less inlining | 28 | 3.5 | 4.4 |
| `PerMethodTrapLimit=0`, with the other flags for rare branches | 34 | 9.0 | 8.5 |
| Those others alone, with less inlining | 28 | 3.4 | 4.5 |

With that limit the compiler allocated many lambdas through a native call, which was 5% of a gateway's CPU. A gateway no longer has the flag. A hand-written writer for the offer's text was planned before this was known, and was dropped.

## What is left

The profile is flat. In the last row the XML takes 58 KB for both sides, and the names of copies about 9. At 4,000 a second a payment still caused 12 switches of thread, and waking threads took about a tenth of the CPU. Longer turns at higher rates should lower that, but this is a guess.
The hub checks each verdict's signature, so it is the first thread to watch with 30 banks.
