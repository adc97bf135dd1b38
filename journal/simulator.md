# How the simulator is built

## The problem

The promises must hold through any mix of crashes, lies and bad disks, and the bugs that matter need several of those to
meet within a few milliseconds. Real processes reach few such meetings and cannot repeat one. The target was 100,000 runs
of 200 views each, so a run had to cost about a second.

## Choices

**A sync takes effect at once, and delays what follows it.** Making the data durable only when the simulated sync ends
would be closer to life, but a task runs in one piece, so another loop could see its later writes too early and fail in a
way that no machine can. Instead the task's later messages leave late, and die with the process if it dies first. Deaths
inside disk work are separate: the process is ended in place of its n-th write, sync or rename.

**The checker listens to the wire.** It sees every signature as it leaves, and so knows more than any member. That lets it
check each voting rule directly, instead of waiting for a missing rule to cause a fork, which needs much more luck. Most
removals of a rule are caught within a dozen seeds. The price was one false alarm, where its rule was stricter than the
protocol's.

**Doubts end views.** A view is a leader's whole term, so a calm run has one. Timeouts double to 2 s, and 200 views by
timeout would take minutes of simulated time. Doubts in heartbeats are unsigned, so the network may forge them, and views
then end every 50 ms at arbitrary points of the pipeline. A seed simulates about 16 s.

**Only a bare quorum is healed, and the rest stay broken.** The idea is from TigerBeetle's
[Simulation Testing For Liveness](https://tigerbeetle.com/blog/2023-07-06-simulation-testing-for-liveness): faults that
always heal hide livelocks. All four bugs found so far showed only after the faults had stopped. Twins, two correct copies
of one key, are from [Bano and others](https://drops.dagstuhl.de/entities/document/10.4230/LIPIcs.OPODIS.2021.7).

**Signatures are fake.** A run sends about 48,000 messages, most with at least one signature. At Ed25519's 30,000 checks a
second, checking them would cost more than all the rest.

## Wrong guesses

- Changing random bytes and fields was expected to exercise execution. Line coverage over 200 seeds (JaCoCo; 91% of the
  replica and the gateway core) showed that no block had ever held a batch that execution skips: a leader that lies to
  each member differently gets nothing finalized. So one adversary now tells everyone the same lie.
- The same report showed no governance, and the fuzzer found no manifest among its samples, because a wiped node with the
  opening balances replays a short chain faster than it fetches a state. Half of the wiped nodes now lose them.
- Random rollbacks could not test the fence, since among other faults a rollback may be impossible to reveal, and must
  count as a lie. Some seeds now begin with one in calm weather, where the node must be fenced.
- With message changes alone, "only the leader proposes" and "one chain a view" survived 198 seeds. Once the liar also
  proposed out of turn and built on its own forgeries, they fell at seeds 7 and 12.

## Cost

A seed takes about 175,000 steps and a little under a second of one core. The profile is flat: the evidence lane takes
about 30%, sending and checking 18%, and ordering 10 to 15%, measured on a busy machine.

## Faults that other ledgers have shipped

| Kind of fault | Held by |
|---|---|
| A retry signs for a view that was given up; a resent vote is not counted; recovery trusts the last record; a losing vote overrides the final block; the amnesia check runs only on an empty disk; state gets ahead of the journal; unsynced writes are lost everywhere | `SigningAndRestartTest`, one test each |
| Repeated or foreign signers count; a repeated message crashes; a forgery displaces the real thing; a proof's position is not checked | `HostileInputTest`, one test each |
| A declared size disagrees with the contents | `BinaryFuzzTest` |
| Groups reject each other for ever; timeouts or resends grow without bound; a leader keeps members in the dark; one member down slows everyone; a full queue drops a block for good | `LivenessTest`, one test each |
| Catching up and ordering deliver one block twice; one peer's claim is believed | `RelayTest` |
| Part of a snapshot is not verified | `StateTransferTest`, `BinaryFuzzTest` |
| Threads race between ordering and a state transfer | `RealThreadsTest` |
| Void blocks look like a fork; old messages act in a new epoch | `EpochsTest` (40 epochs; 1,000 with `-Depochs=1000`), `SwapTest` |
| Only voters learn of new epochs | `SwapTest`, `RelayTest`, `GatewayLivesTest` |
| Results depend on what was pruned | `SeedsTest`, where nodes differ in retention, sizes and restarts |
| A retry looks like an error or a new success; a timeout reads as a failure | `GatewayWritesTest` |
| A feed dies with its node | `GatewayReadsTest` |
| A posting falls in no business day | `BusinessDayTest` |
| Renewing keys breaks the network | `GovernanceTest` |
| Forged or rival batches use up the checks | `HostileBankTest` |
| A restored key signs beside its original | `FenceTest` |
