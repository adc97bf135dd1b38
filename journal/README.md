# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time, and this index marks those that a later one superseded. [The manual](../README.md#manual) describes the present.
The notes on [bugs](bugs/README.md) have their own index.

## Ten to read first

1. [ordering-protocol](ordering-protocol.md): How members agree on one order.
2. [early-certificates](early-certificates.md): Why a bank has its answer after three trips.
3. [dark-site](dark-site.md): Why the loss of a site costs one view change.
4. [fence](fence.md): Why a lost disk never makes an honest member sign twice.
5. [accountability](accountability.md): How a cheat is proved.
6. [member-changes](member-changes.md): How a standby takes a seat.
7. [exactly-once](exactly-once.md): Why gateways, and not the nodes, remember every id.
8. [one-identity](one-identity.md): What makes two pacs.008 one payment, after some fifty patches had failed to.
9. [governors-and-participants](governors-and-participants.md): How 30 banks became 1,000.
10. [rules-gate](rules-gate.md): How the ledger is upgraded while it runs.

## Ordering

- [ordering-queue](ordering-queue.md): Proposals first, a lock on every third block, and why the accounts' root stays.
- [dark-site](dark-site.md): A dark site costs one view change. **Partly superseded** by [no-leaders-word](no-leaders-word.md).
- [no-leaders-word](no-leaders-word.md): No deadline or skip rests on one member's word.
- [bare-quorum](bare-quorum.md): The wait while a site is dark.
- [noisy-members](noisy-members.md): A grace for a distant leader, and no turn for a member that stumbles.
- [two-trips](two-trips.md): A study of certifying a batch on arrival, with no leader.
- [ordering-protocol](ordering-protocol.md): The voting protocol and its view change.
- [model](model.md): What checking the voting rules in a model found.
- [one-chain](one-chain.md): Why a leader must sign one chain in a view, and version 2 of the header.
- [turns](turns.md): Leading in turns, and judging a leader by its deadlines. **Partly superseded** by [dark-site](dark-site.md).
- [turns-under-attack](turns-under-attack.md): What turns gave a liar, and how it was taken back.
- [needless-view-changes](needless-view-changes.md): Skipping a slow leader in place of deposing it, and what each rule gains.
- [blame](blame.md): Keeping liars and banks from having an honest member skipped, and why the judge is still large.
- [leader-failure-on-machines](leader-failure-on-machines.md): What a failed leader and a swap cost on real machines. **Superseded** by [national-on-machines](national-on-machines.md).
- [replacing-a-leader](replacing-a-leader.md): How release 1.0.0 decided to give up on a leader. **Superseded** by [turns](turns.md).
- [pacing](pacing.md): How much a leader keeps in flight, and how often it proposes.
- [fence](fence.md): A node that has forgotten what it signed.
- [early-certificates](early-certificates.md): A certificate in four trips, and then three: the rules, how members follow them, and each step's gain.
- [opening-a-view](opening-a-view.md): A view change that keeps every block that may have a certificate.
- [early-answers](early-answers.md): What a gateway does with an early certificate, and how its reads won their time back.
- [tracing-early-forks](tracing-early-forks.md): Convicting after a fork with an early certificate.
- [early-certificates-review](early-certificates-review.md): Eighteen holes around those rules, what closes each, and four faults in the code.
- [restart-over-early-certificates](restart-over-early-certificates.md): A restart follows locks and tips, and names what it cannot keep.

## Membership and liars

- [governors-and-participants](governors-and-participants.md): Two classes of bank, quotas, and acts through a gateway.
- [committee-size](committee-size.md): The governors order a size, and the members carry it out.
- [member-changes](member-changes.md): Changing the committee.
- [change-of-epoch](change-of-epoch.md): What a swap costs, and an outage inside one.
- [seat-placement](seat-placement.md): Spreading the seats over sites and machines.
- [bounded-membership](bounded-membership.md): Bounding what liars can do to the membership.
- [accountability](accountability.md): Proving who cheated.
- [admission](admission.md): What a process accepts from its peers.
- [signing-large-values](signing-large-values.md): Signing values of any size.
- [choosing-a-restart](choosing-a-restart.md): Numbered ballots for the restart ceremony, and why they are safe.
- [rules-gate](rules-gate.md): The gate of an upgrade, and shutting out earlier gateways.
- [switch-by-delay](switch-by-delay.md): A delay made of heights, and who is ready.
- [signing-elsewhere](signing-elsewhere.md): Acts in files, shared files and linked keys.

## The ledger and its storage

- [opening-many-accounts](opening-many-accounts.md): Opening a ledger from a very large file.
- [snapshots-of-changes](snapshots-of-changes.md): A replay that does not grow with the accounts.
- [freeing-files](freeing-files.md): Deleting a large file holds up the signing record.
- [execution](execution.md): The cost of execution.
- [speculation](speculation.md): Executing a block before it is final.
- [state-tree](state-tree.md): The tree over all balances.
- [state-roots](state-roots.md): A state root in every block, or fewer.
- [feeds-and-funding](feeds-and-funding.md): Complete feeds, holds and funding.
- [money-holds-and-bounds](money-holds-and-bounds.md): Version 2 of the rules: money, holds and the size of the state.
- [storage](storage.md): The logs on disk.
- [retention](retention.md): Dropping old blocks.
- [sealing](sealing.md): Packing old blocks, and keeping them in an object store.
- [state-transfer](state-transfer.md): Catching up.
- [snapshot-wear](snapshot-wear.md): Snapshots that follow the traffic. **Partly superseded** by [snapshots-of-changes](snapshots-of-changes.md).

## Gateways and banks

- [exactly-once](exactly-once.md): Paying once: an index at the gateway, fenced by openings.
- [true-answers](true-answers.md): What a refusal, a height and `replayed` can promise. **Partly superseded** by [answers-by-the-call](answers-by-the-call.md).
- [refused-but-paid](refused-but-paid.md): Why an answer can be `unknown`. **Partly superseded** by [answers-by-the-call](answers-by-the-call.md).
- [gateway-failover](gateway-failover.md): Gateways that fail over by themselves. **Partly superseded** by [gateways-come-and-go](gateways-come-and-go.md).
- [gateway-backups](gateway-backups.md): A gateway with a year of ids: backups, rebuilds and lookups.
- [gateway-threads](gateway-threads.md): One thread for a gateway's payments, and others for its reads. **Partly superseded** by [hosting-banks](hosting-banks.md).
- [largest-bank](largest-bank.md): One gateway for the largest bank.
- [http-and-start-up](http-and-start-up.md): A thin HTTP server on Netty.
- [http-shares](http-shares.md): Sharing the HTTP server between banks. **Partly superseded** by [refusing-at-the-head](refusing-at-the-head.md).
- [iso20022](iso20022.md): ISO 20022 and statements. **Partly superseded** by [one-identity](one-identity.md).
- [message-seals](message-seals.md): Binding a pacs.008 status to the transaction that was sent. **Partly superseded** by [one-identity](one-identity.md).
- [moved-debtor](moved-debtor.md): The first register of agents. **Superseded** by [one-identity](one-identity.md).
- [iban-directory](iban-directory.md): The IBAN directory on disk.
- [short-receipts](short-receipts.md): Receipts that do not repeat history.
- [day-index](day-index.md): Reports from running totals and an index.
- [bulk-commands](bulk-commands.md): A million rows from the command line.
- [one-identity](one-identity.md): One identity for a pacs.008 transaction.
- [ask-then-pay](ask-then-pay.md): Messages between banks, and one credit with no second operation.
- [returns](returns.md): Returns that never exceed their payment, by claims on the ledger.
- [finding-originals](finding-originals.md): Finding a payment by its `TxId`, and one salt secret for a bank.
- [entry-times-and-interfaces](entry-times-and-interfaces.md): A proven time on every entry, and messages from every interface.
- [hosting-banks](hosting-banks.md): Hundreds of banks in one gateway process.
- [small-bank-cost](small-bank-cost.md): What a small bank's batch costs its gateway process.
- [late-gateways](late-gateways.md): Making a late gateway do less, which gained nothing.
- [feeds-by-bank](feeds-by-bank.md): Feeds for a thousand banks.
- [routing-by-qualifiers](routing-by-qualifiers.md): Which customer a message means.
- [answers-by-the-call](answers-by-the-call.md): `replayed` and `refused` speak of the call.
- [gateways-come-and-go](gateways-come-and-go.md): A gateway hands over, and does not take back.
- [refusing-at-the-head](refusing-at-the-head.md): Refusing an overload before reading it.
- [beside-a-flood](beside-a-flood.md): Holding a flooding bank back, and unread pages of the feed.

## Speed and operation

- [quiet-swaps](quiet-swaps.md): What made a dark site's swaps hurt.
- [http-beside-the-sdk](http-beside-the-sdk.md): Why HTTP waits longer than the SDK, and what a call costs.
- [callers-at-once](callers-at-once.md): Why a proved key gives its handshake back.
- [many-banks-on-a-member](many-banks-on-a-member.md): Counting costs, results on several threads, and loops over all banks.
- [old-gateway](old-gateway.md): The filter of ids grows beyond the heap, and is saved.
- [id-horizon](id-horizon.md): Only an id that carries its time is ever forgotten, and it is then refused.
- [national-on-machines](national-on-machines.md): The national deployment on separate machines, bottleneck by bottleneck.
- [large-restart](large-restart.md): A restart with 100 million accounts.
- [frames-of-small-banks](frames-of-small-banks.md): A small bank's frames, and what lateness does to them.
- [member-roofline](member-roofline.md): Where a member's CPU goes.
- [calm-wait](calm-wait.md): What is left of the wait on the reference deployment.
- [execution-of-many-banks](execution-of-many-banks.md): The execution thread with a thousand banks.
- [message-speed](message-speed.md): What a payment by message costs its two gateways.
- [keys-in-a-device](keys-in-a-device.md): What a failing PKCS#11 device may stop, and what a sound one costs.
- [days-by-the-clock](days-by-the-clock.md): A close and a date that no time zone data can split.
- [all-banks-queues](all-banks-queues.md): One bound for all banks' queues.
- [baseline](baseline.md): The build that later ones are measured against.
- [cpu](cpu.md): Fewer packets, wake-ups and blocks.
- [latency](latency.md): Where the milliseconds beyond the network went.
- [capacity](capacity.md): What limits capacity.
- [peak](peak.md): What gives way at a peak.
- [overload](overload.md): Recovering from an overload.
- [transport](transport.md): Connections between processes.
- [watcher-cost](watcher-cost.md): What a watcher costs.
- [finding-the-slow-part](finding-the-slow-part.md): Naming the slow member, stage or disk.
- [start-up](start-up.md): How long a process takes to start.
- [restart-time](restart-time.md): Where a restart's seconds go.
- [slow-after-blackout](slow-after-blackout.md): The quiet start.
- [crowded-restart](crowded-restart.md): A power loss on crowded machines. **Superseded** by [cheap-start](cheap-start.md).
- [two-cores](two-cores.md): The demo on two cores.
- [cheap-start](cheap-start.md): A cheaper start, in place of one that takes turns.
- [warm-soon](warm-soon.md): Flags for the blackout and the minute after it.
- [restart-account](restart-account.md): What a crowded restart still costs.
- [who-gets-the-cores](who-gets-the-cores.md): Why refusals were slow, and why no door protects a quiet bank.
- [cost-of-the-gate](cost-of-the-gate.md): The main job after the gate, the new identity and the door.
- [planned-stops](planned-stops.md): A planned stop passes the turn on.
- [ordinary-hosts](ordinary-hosts.md): Logs, names, secrets and memory on ordinary hosts.

## Testing

- [simulator](simulator.md): How the simulator is built.
- [bugs-found-by-simulation](bugs-found-by-simulation.md): Each search of seeds, and what it found.
- [composing-liar](composing-liar.md): A liar without a script.
- [fault-run](fault-run.md): A fault run that knows only the interface.
- [checking-answers](checking-answers.md): Checking the answers on real processes.
- [benchmark](benchmark.md): How the benchmark checks a million transfers a second.
- [operating-drills](operating-drills.md): What running the manual found.
- [release-1-figures](release-1-figures.md): All that was measured on release 1.0.0. **Superseded** by [national-on-machines](national-on-machines.md).
- [proving-the-upgrade](proving-the-upgrade.md): How a rolling upgrade is kept true.
- [limits-and-bugs](limits-and-bugs.md): Parting the limits from the bugs, and what that uncovered.
- [checks-of-4.0.0](checks-of-4.0.0.md): The independent check of this release.
- [searches-of-4.0.0](searches-of-4.0.0.md): Its seeds and mutants.
- [figures-of-4.0.0](figures-of-4.0.0.md): This release in turn with 3.0.0, the baseline and the Fabric-X orderer.
- [checks-of-3.0.0](checks-of-3.0.0.md): The last searches for failing seeds, and the removals that went unnoticed.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 3.0.0 cost the main job. **Superseded** by [national-on-machines](national-on-machines.md).

## The fixes of 5.0.0

- [copies-by-name](copies-by-name.md): One rule for copies.
- [quorum-first](quorum-first.md): Where a restart spends its CPU, and an order of starts that was not kept.
- [refuting-the-limits](refuting-the-limits.md): Refuting the limits.
- [second-gate](second-gate.md): The gate to version 4 of the rules.
- [whole-index](whole-index.md): An index that is known to be whole.
- [cost-of-5.0.0](cost-of-5.0.0.md): What the fixes of 5.0.0 cost.

## The work on 6.0.0

- [beat](beat.md): A busy gateway works to a beat.
- [cold-messages](cold-messages.md): Why new gateways refused messages.
- [cost-of-xml](cost-of-xml.md): The cost of reading and writing messages.
- [courier-and-followups](courier-and-followups.md): The courier, returns and status requests as state machines.
- [engine](engine.md): One engine for payments by message.
- [figures-of-6.0.0-on-machines](figures-of-6.0.0-on-machines.md): The figures of 6.0.0 on separate machines.
- [figures-of-6.0.0](figures-of-6.0.0.md): The figures of 6.0.0, in turn with 5.0.0.
- [final-record](final-record.md): The final record.
- [flags-of-a-gateway](flags-of-a-gateway.md): A gateway compiles without the rare branches.
- [headroom](headroom.md): One rule admits work.
- [letters](letters.md): The way of a letter: its pace, its relay and its copies.
- [limping-members](limping-members.md): A member that limps gives way to a sound standby.
- [longer-beats](longer-beats.md): The beat goes by how busy the host is.
- [message-benchmark](message-benchmark.md): The benchmark of payments by message.
- [message-horizon](message-horizon.md): A horizon for what messages leave.
- [message-record](message-record.md): A record of payments by message.
- [message-windows](message-windows.md): Why messages collapsed with idle cores.
- [messages-need-version-4](messages-need-version-4.md): Messages need version 4 of the rules.
- [mirror](mirror.md): The mirror between a bank's gateways.
- [national-wait](national-wait.md): The national wait.
- [old-fault-scripts](old-fault-scripts.md): The scripts of earlier bugs, on the new engine.
- [one-store](one-store.md): One store and one reader for each bank.
- [payee](payee.md): The payee's machine.
- [payer](payer.md): The payer as one machine for each payment.
- [queue](queue.md): A payment that may wait.
- [quick-ci](quick-ci.md): A quick run before every merge, and stages side by side.
- [record-of-payments](record-of-payments.md): The record of payments.
- [rivals-record](rivals-record.md): A record of rivals under version 5.
- [statement-texts](statement-texts.md): Statements that name their payments.
- [steady-clock](steady-clock.md): A node's time does not follow a step of its clock.
- [token-limits](token-limits.md): Limiting a token, and signing off.
- [two-refs-at-the-switch](two-refs-at-the-switch.md): One payment can have two refs at the switch to version 4.
- [window](window.md): The ledger credits a payment once.

## The fixes of the preview

- [backups-that-prove-themselves](backups-that-prove-themselves.md): A backup goes only when another has all of it.
- [changed-checks](changed-checks.md): A second reading of the checks that changed with the fixes.
- [checks-of-real-processes](checks-of-real-processes.md): Why the checks of real processes failed now and then.
- [eased-tests](eased-tests.md): Tests that were eased, and how strict they are now.
- [leads-after-the-fixes](leads-after-the-fixes.md): Leads that the tests of the fixes left.
- [messages-still-open](messages-still-open.md): Three faults of credits that were left as they are.
- [older-scripts](older-scripts.md): Five older scripts that can no longer tell.
- [one-fate](one-fate.md): Copies share one fate.
- [outages](outages.md): One account of outages judges members and standbys.
- [returns-and-their-copies](returns-and-their-copies.md): When a return may be called rejected.
- [transfers-after-the-fixes](transfers-after-the-fixes.md): Bare transfers after the fixes of the preview.
- [verdicts-at-twins](verdicts-at-twins.md): One verdict at all of a bank's gateways.
- [what-the-inbox-owes](what-the-inbox-owes.md): What the inbox owes.

## The speed of messages

- [where-the-time-goes](where-the-time-goes.md): Where the time goes.
- [limits-of-messages](limits-of-messages.md): The limits of payments by message.
- [hand-overs](hand-overs.md): A thread wakes only for work that would wait.
- [cost-of-a-bank](cost-of-a-bank.md): What a gateway pays for each block, and for time alone.
- [cost-of-a-call](cost-of-a-call.md): What a call over HTTP costs.
- [cost-of-a-frame](cost-of-a-frame.md): What a frame of letters costs.
- [fresh-payment](fresh-payment.md): The common path of a fresh payment.
- [plain-chunks](plain-chunks.md): What a payment by message costs in the gateway's store.
- [the-last-leg](the-last-leg.md): The last leg of a payment by message.
- [three-times-the-load](three-times-the-load.md): Three times the load, warm and cold.

## Earlier figures

- [earlier-gateway-and-fault-figures](earlier-gateway-and-fault-figures.md): Earlier figures of gateways and fault runs.
- [early-drill-figures](early-drill-figures.md): Early figures for proofs, catching up and execution.
- [operating-figures](operating-figures.md): Figures for operators.
- [release-2-figures](release-2-figures.md): Figures from 2.0.0 until just before 4.0.0.
- [ten-seconds](ten-seconds.md): Where the CPU goes after a blackout, and what was changed.
- [time-as-a-room](time-as-a-room.md): A bound in time on a gateway process's open writes.
