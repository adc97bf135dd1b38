# Journal

One file for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time. [The manual](../README.md#manual) describes the present.

## Ordering

- [ordering-protocol](ordering-protocol.md): The voting protocol and its view change.
- [model](model.md): What checking the voting rules in a model found.
- [one-chain](one-chain.md): Why a leader must sign one chain in a view, and version 2 of the header.
- [turns](turns.md): Leading in turns, and judging a leader by its deadlines.
- [turns-under-attack](turns-under-attack.md): What turns gave a liar, and how it was taken back.
- [needless-view-changes](needless-view-changes.md): Skipping a slow leader in place of deposing it, and what each rule gains.
- [blame](blame.md): Keeping liars and banks from having an honest member skipped, and why the judge is still large.
- [leader-failure-on-machines](leader-failure-on-machines.md): What a failed leader and a swap cost on real machines.
- [replacing-a-leader](replacing-a-leader.md): How release 1.0.0 decided to give up on a leader.
- [pacing](pacing.md): How much a leader keeps in flight, and how often it proposes.
- [fence](fence.md): A node that has forgotten what it signed.
- [early-certificates](early-certificates.md): A certificate in four trips, and then three: the rules, how members follow them, and each step's gain.
- [opening-a-view](opening-a-view.md): A view change that keeps every block that may have a certificate.
- [early-answers](early-answers.md): What a gateway does with an early certificate, and how its reads won their time back.
- [tracing-early-forks](tracing-early-forks.md): Convicting after a fork with an early certificate.
- [early-certificates-review](early-certificates-review.md): Eighteen holes around those rules, what closes each, and four faults in the code.
- [restart-over-early-certificates](restart-over-early-certificates.md): A restart follows locks and tips, and names what it cannot keep.

## Membership and liars

- [member-changes](member-changes.md): Changing the committee.
- [change-of-epoch](change-of-epoch.md): What a swap costs, and an outage inside one.
- [seat-placement](seat-placement.md): Spreading the seats over sites and machines.
- [bounded-membership](bounded-membership.md): Bounding what liars can do to the membership.
- [accountability](accountability.md): Proving who cheated.
- [admission](admission.md): What a process accepts from its peers.
- [signing-large-values](signing-large-values.md): Signing values of any size.

## The ledger and its storage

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

## Gateways and banks

- [exactly-once](exactly-once.md): Paying once: an index at the gateway, fenced by openings.
- [true-answers](true-answers.md): What a refusal, a height and `replayed` can promise.
- [gateway-failover](gateway-failover.md): Gateways that fail over by themselves.
- [gateway-backups](gateway-backups.md): A gateway with a year of ids: backups, rebuilds and lookups.
- [gateway-threads](gateway-threads.md): One thread for a gateway's payments, and others for its reads.
- [largest-bank](largest-bank.md): One gateway for the largest bank.
- [http-and-start-up](http-and-start-up.md): A thin HTTP server on Netty.
- [http-shares](http-shares.md): Sharing the HTTP server between banks.
- [iso20022](iso20022.md): ISO 20022 and statements.
- [message-seals](message-seals.md): Binding a pacs.008 status to the transaction that was sent.
- [iban-directory](iban-directory.md): The IBAN directory on disk.
- [short-receipts](short-receipts.md): Receipts that do not repeat history.
- [day-index](day-index.md): Reports from running totals and an index.
- [bulk-commands](bulk-commands.md): A million rows from the command line.

## Speed and operation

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
- [crowded-restart](crowded-restart.md): A power loss on crowded machines.
- [two-cores](two-cores.md): The demo on two cores.
- [cheap-start](cheap-start.md): A cheaper start, in place of one that takes turns.

## Testing

- [simulator](simulator.md): How the simulator is built.
- [bugs-found-by-simulation](bugs-found-by-simulation.md): Each search of seeds, and what it found.
- [composing-liar](composing-liar.md): A liar without a script.
- [fault-run](fault-run.md): A fault run that knows only the interface.
- [checking-answers](checking-answers.md): Checking the answers on real processes.
- [benchmark](benchmark.md): How the benchmark checks a million transfers a second.
- [operating-drills](operating-drills.md): What running the manual found.
- [release-1-figures](release-1-figures.md): All that was measured on release 1.0.0.
