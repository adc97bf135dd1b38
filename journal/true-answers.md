# What a refusal, a height and `replayed` can promise

## The refusals that were applied

One overloaded run of `bench --via http --no-retry` on the first release reported 728 transfers that were refused and
then applied. There were three suspects: a fault in `bench`, an id that the gateway's index had missed, and a resend that
overtook its first copy.

The same schedule (`300000x40,20000x40`, seven members, two of them on one core each) was run three times on the release,
with a copy of `bench` that logged every attempt.

| Run | Cores | Transfers in requests that got no response | Refused and applied |
|---|---|---|---|
| 1 | 10, and the two members confined only part way | 9.6 million | 0 |
| 2 | 10 | 4.3 million | 10,138 |
| 3 | 6, shared | 17.0 million | 10,081 |

Every wrong transfer that was printed had the same history. Its first request got no response, so `bench` hung up after
20 s and sent it again on another connection. That copy was refused. In run 3 a member's height was sampled four times a
second, and all five blocks with wrong transfers were certified *after* the refusal, by 1.3 to 59 s. The first copy had
been sent up to 90 s before its block. A missed id would also have been paid twice by one of the 16 million resends, and
none was. The time at which the gateway read the first copy was not logged.

So the gateway had told the truth about the copy that it had seen. The manual was wrong to say that a refused transfer
may be dropped, and `bench` followed the manual.

| Option | Verdict |
|---|---|
| Remember refused ids, and refuse a late copy too | A caller must be able to send a refused id again, and the gateway cannot tell that from a late copy |
| Drop a request whose connection has closed | It narrows the window. A proxy, or the other gateway, still holds copies |
| Make every refusal a certified cancel | A refusal is needed exactly when nothing can be certified |
| Say that every refusal speaks for one attempt, and count attempts in the client | Chosen |

Looking for siblings found two in the gateway itself. A write that waited for its turn could be signed after a later copy
had been refused, so a refusal now turns those away first. And a writer that woke from a pause refused ids that its spare
had paid, on the strength of a certificate that was old only because it had slept. For a second after a pause it now
signs instead: that is always safe, and the answer is the quickest way to learn of a takeover.

The first test for a pause was a late tick. Under CPU overload ticks are late all the time, so refusals turned into
`pending`, and callers resent 21 million transfers in one run. A pause is now 250 ms in which no task at all ran, and
that was not enough: a starved gateway has those too, and ten runs each resent 31 to 76 million. `pending` can never be
given up, so it must not be the answer to an overload. A woken gateway that is full now holds the write for the rest of
that second, and then admits or refuses it.

**A second to look in is not a look.** In seed 280407 a spare woke, saw a head beyond its index, and spent the second asking
a dead node for the missing batches. It then refused an id that was in them, because "little is missing" was good enough. Two
siblings were found by reading: a spare, or a full writer, that woke while cut off refused once the second had passed, with
nothing seen at all. A refusal now rests on evidence. The index must reach every head that was seen, and a call that came as the
gateway woke needs a head that was asked for since. Otherwise the answer is `pending`. Later calls to a gateway that is cut off
are refused as before, since it could not know. A head that a quorum's poll confirms would be stronger, but cannot be had in an
outage, and in an overload it would turn refusals into `pending` again. So a stale node's head still counts as a look.

## The read floor

A bank must never see a lower height than before, at either of its gateways.

| Option | Cost | Verdict |
|---|---|---|
| A lease for the writer | Nothing for a read. A takeover waits out the lease, and the spare must send its reads to the writer | No: a paused virtual machine's clock may stand still, and then a read is wrong |
| The writer confirms its opening with a quorum | One round trip, beside the read | No: every height that the spare returns must reach the writer first |
| Poll the members for the highest result that each may have signed | One round trip, before the read | Chosen |

The last knows nothing of writers, so failover does not touch it, and a result that is signed early only has to count in
the member's report. It also makes a payee's read see a payer's certificate. None of these was built but the last.

Two details were found by argument. A liar can report a height that never comes, so a report counts only once it is
certified or f+1 members have reached it. And five members of a finished epoch could truthfully report its last height
for ever, so a member that has executed the end of an epoch reports for the next.

## `replayed`

The flag was set by whoever had first accepted the id, and that outlived a takeover: two gateways each called the outcome
new. It now belongs to the batch that was certified, which only one gateway signed. If that batch's caller has gone, the
gateway keeps a bit for the outcome, and the next write that names it gets it.

Through a spare that at first lost about one in 200 with impatient callers and no fault. The spare's timer ended a call
while the writer's answer was on its way. The writer's timer now decides, and the spare's is only a backstop.

## The checkers

The checks were written first. On the old gateway, with a client that follows the old manual, all eight tests
that `TrueAnswersTest` then had failed:

| Test | Failure |
|---|---|
| Impatient callers beside an overload | `REFUSED_NEVER_APPLIES`: a caller followed the manual and gave up a transfer |
| A copy that waited for its turn | `REFUSED_NEVER_APPLIES`: on the ledger though every attempt was turned down |
| A woken writer | `REFUSED_NEVER_APPLIES`: it refused a paid id without a look |
| Two gateways that each accepted an id | `ONE_FIRST_ANSWER` |
| A woken writer's read | `READS_NEVER_GO_BACK`: height 4 after 6. The first version of this test passed, because an honest member answered first |
| The other three | Their own assertions |

The random search was then run on the new code with one cure taken out at a time, from seed 1000:

| Taken out | First caught by |
|---|---|
| Counting attempts | Seed 1009, `REFUSED_NEVER_APPLIES` |
| The poll before a read | Seed 1002, `READS_NEVER_GO_BACK` |
| One replay in eight is called new | Seed 1000, `ONE_FIRST_ANSWER` |
| Noticing a pause | Seed 1005, `REFUSED_NEVER_APPLIES`. At first 119 seeds missed it: pauses were too short, and calls that waited for the paused gateway were not checked |
