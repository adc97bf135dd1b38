# Changing the committee

## The problem

A killed member's seat must be filled within 10 s with no operator, yet two liars must never evict an honest member, and a restart should not cost a seat. Receipts must verify from the genesis alone across any number of changes.

## What others do

- Aptos ends an epoch with a signed ledger info, and a light client follows a list of them with contiguous epoch numbers ([`EpochChangeProof`](https://github.com/unionlabs/union/blob/main/lib/aptos-types/src/epoch_change.rs), as vendored by Union). Our handovers are that idea.
- etcd adds a node as a learner and promotes it in a separate step. One fix there was about [which members to count](https://github.com/etcd-io/etcd/pull/11640) when deciding whether a promotion leaves a quorum, and another about a promoted node that [does not yet know that it votes](https://github.com/etcd-io/etcd/pull/10998). So our rule counts the new committee explicitly, and the newcomer must say itself that it is ready.
- CCF recovers from losing its majority by [starting a new service](https://microsoft.github.io/CCF/main/operations/recovery.html), whose identity has to be distributed to clients again. We wanted old receipts and the genesis to survive.

## Decisions

| Question | Chosen | Turned down, and why |
|---|---|---|
| How to change a seat | One swap that ends the epoch | Remove and then add: the committee would not be 3f+1 in between |
| Complaint and readiness | One signed statement. 2f+1 complainers are then also 2f+1 ready members of the new committee | Two kinds of statement, with two lists to check |
| When to attest | Only while a member wants a swap; standbys answer | Steady heartbeats from standbys: traffic for ever, for an event that is rare |
| Freshness | Ledger time plus height | Height alone means 1 s under load and a minute when idle. Time alone stands still while clocks are wrong |
| What a member judges by | Messages and COMMITs that it received itself | Second-hand reports, which let liars frame a member |
| Silence before a complaint | 6 s, and 20 s for a member that is heard | 2 or 3 s would swap on most restarts. The ledger runs normally with one member down, so waiting costs only margin |

These alternatives were argued and not built.

The restart ceremony is an ordinary epoch-ending block, in a view that no committee can use, whose result the banks sign in place of the members. So storage, catching up, gateways and `verify` needed no second path. The starting design had each bank hand in a finalization. We take the blocks that a member signed COMMITs for without that proof: an invented tail that extends every other is only a block of batches that their banks did sign. Each signer replays it.

**Sites.** In the fault run, swaps put four seats in one site, whose loss then took the quorum. We considered a site for each node in the roster, and built neither rule that it allows. Preferring the site with the fewest seats does not prevent the case: seven seats in the three sites that remain of four are 3, 2 and 2, and nothing moves them back without a new reason to evict a healthy member. Forbidding a third seat in a site does prevent it, but leaves a dead or convicted member in its seat while a standby is ready, which breaks a promise. It is a stated limit, and `hand-over` mends it.

## What went wrong

- **Two liars evicted an honest member.** In the simulator a lying leader and its accomplice sent one member nothing. It kept up through catching up, more than 250 ms late, and after 30 s the honest members complained of it as slow. Requiring 2f+1 complaints does not help when the lateness is real. Lateness is now excused while the member suspects the leader, at the price that a slow liar can keep its seat. `SwapTest.twoLiarsCannotEvictAnHonestMember` holds it.
- **Healthy members were replaced as slow at 850,000/s and above.** The ledger runs at the pace of its quickest five, so near its limit the other two trail, and a standby on a like machine would too. We considered judging a burst by how busy the judge's own execution is, but that misses a shortage of network or disk. The leader already enlarges its blocks for any shortage, so lateness now pauses while blocks average over 128 KiB. Absence paused too at first, which let a member that signed nothing keep its seat for as long as an overload lasted. It now counts from a lag of 10 s, not 2. `MemberWatchTest` holds the rule.
- **A seat stayed empty for 17.5 s, twice in five kills.** Promoted standbys complained 6 s late or not at all. The judging ran on the execution loop and counted at most 200 ms a tick, to discount its own pauses, so we concluded that a backlog of blocks had slowed its clock. It has its own loop now.
- **With 4 members nobody was ever replaced** in the simulator, whose network did not deliver a node's message to itself. A member now counts its own attestation directly.
- **One key was convicted twice.** Each new committee made all its keys answerable again, including that of a convicted member still waiting to be replaced.

## Measured

All on one 32-core machine that other work kept at a load average of 70 to 175, so the waits say little. Each `bench` checked every outcome and balance, and found none wrong.

| Run | Result |
|---|---|
| Simulator, 7 members in 4 sites, 5 kills in a row | Each seat filled within 10 s; no transfer waited 500 ms |
| 7 + 7 nodes, 15 million accounts, 60,000/s, 5 kills in a row | Seats filled after 6.5, 6.4, 17.5, 17.4 and 6.4 s. Longest wait 1.2 s, against about 0.2 s before the first kill |
| The same with the judging on its own loop | 6.6, 6.4 and 7.1 s. Then ordering collapsed under its backlog, and the last two took 39 and 29 s. That was before the ordering loop's work was bounded |
| 1 million accounts, 20,000/s over HTTP for 150 s: rolling restart of 8 nodes, then rotation of a payment, a gateway and a node key | Nothing refused or unfinished; longest wait 386 ms. Restarts took 11 to 24 s on that machine, so 4 of 7 members were swapped out |
| The same for 45 s with a member down and no standby: rotation of a payment key and a node key | Nothing refused or unfinished; longest wait 527 ms |
| The same, with 3 of 7 members wiped, then the restart ceremony | Writes refused. Four survivors reported 2 blocks above the last certificate, which were kept. The ceremony took 54 s, and all 120,001 transfers were then certified once |

On separate machines in four sites, with that collapse fixed, five kills in a row at 60,000/s were each made good in 6.1 to 6.3 s, and no transfer waited more than 214 ms. With standbys on crowded machines the same test overloaded the ledger: see [performance](../docs/performance.md).
