# Journal

One file for each [bug](#bugs), and one for each design decision: the problem, the options with their numbers, what failed, and why one was chosen. An entry
describes the code of its time. [The manual](../README.md#manual) describes the present.

## Ordering

- [ordering-queue](ordering-queue.md): Proposals first, a lock on every third block, and why the accounts' root stays.
- [dark-site](dark-site.md): A dark site costs one view change.
- [no-leaders-word](no-leaders-word.md): No deadline or skip rests on one member's word.
- [bare-quorum](bare-quorum.md): The wait while a site is dark.
- [two-trips](two-trips.md): A study of certifying a batch on arrival, with no leader.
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
- [snapshot-wear](snapshot-wear.md): Snapshots that follow the traffic.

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
- [one-identity](one-identity.md): One identity for a pacs.008 transaction. It supersedes the bugs' entries on moved debtors, marks, spacings and twins.
- [ask-then-pay](ask-then-pay.md): Messages between banks, and one credit with no second operation.
- [returns](returns.md): Returns that never exceed their payment, by claims on the ledger.
- [entry-times-and-interfaces](entry-times-and-interfaces.md): A proven time on every entry, and messages from every interface.
- [hosting-banks](hosting-banks.md): Hundreds of banks in one gateway process.
- [small-bank-cost](small-bank-cost.md): What a small bank's batch costs its gateway process.
- [feeds-by-bank](feeds-by-bank.md): Feeds for a thousand banks.
- [routing-by-qualifiers](routing-by-qualifiers.md): Which customer a message means.
- [answers-by-the-call](answers-by-the-call.md): `replayed` and `refused` speak of the call. It supersedes that part of true-answers.
- [gateways-come-and-go](gateways-come-and-go.md): A gateway hands over, and does not take back.
- [refusing-at-the-head](refusing-at-the-head.md): Refusing an overload before reading it.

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
- [crowded-restart](crowded-restart.md): A power loss on crowded machines.
- [two-cores](two-cores.md): The demo on two cores.
- [cheap-start](cheap-start.md): A cheaper start, in place of one that takes turns.
- [warm-soon](warm-soon.md): Flags for the blackout and the minute after it.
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
- [release-1-figures](release-1-figures.md): All that was measured on release 1.0.0.
- [proving-the-upgrade](proving-the-upgrade.md): How a rolling upgrade is kept true.
- [limits-and-bugs](limits-and-bugs.md): Parting the limits from the bugs, and what that uncovered.

## Bugs

- [checks-of-3.0.0](checks-of-3.0.0.md): The last searches for failing seeds, and the removals that went unnoticed.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the fixes of 3.0.0 cost the main job.
- [abandon-branch-on-a-volume](bug-abandon-branch-on-a-volume.md): `--abandon-branch` failed where a node's data folder was a mount point.
- [abandoned-branch-fetched-again](bug-abandoned-branch-fetched-again.md): After a restart, an empty node took the abandoned branch from any peer that had it.
- [abandoned-branch-in-object-store](bug-abandoned-branch-in-object-store.md): An archive took an abandoned branch back from its object store.
- [abandoned-calls](bug-abandoned-calls.md): A cold gateway worked only for callers that had gone.
- [abandoned-segments](bug-abandoned-segments.md): An emptied node took an abandoned branch back from its store.
- [absent-member-stops-under-restart](bug-absent-member-stops-under-restart.md): An absent member from an abandoned branch stopped itself at every start.
- [absent-node-above-restart](bug-absent-node-above-restart.md): An absent node with voided blocks never followed a restart, and accused the new members.
- [absent-node-with-newer-governance-keys](bug-absent-node-with-newer-governance-keys.md): An absent node does not follow a restart below a governance key that it has executed.
- [accents](bug-accents.md): One bank's accents held up a gateway's other banks.
- [accept-not-repeatable](bug-accept-not-repeatable.md): An interrupted `genesis accept` could not be run again.
- [add-node-old-key](bug-add-node-old-key.md): `propose add-node` put a key that was rotated away back in force.
- [add-node-step-fails](bug-add-node-step-fails.md): The upgrade's step to propose an `add-node` again failed.
- [agents-above-the-header](bug-agents-above-the-header.md): A directory's agents above its header were dropped.
- [alarm-lost-at-a-kill](bug-alarm-lost-at-a-kill.md): A kill could lose a watcher's alarm about a false signature.
- [another-banks-cancel](bug-another-banks-cancel.md): `submit` reports a rejection on the word of another bank's cancel.
- [any-count-of-gateways](bug-any-count-of-gateways.md): The SDK took any count of gateways.
- [approval-expiry](bug-approval-expiry.md): An approval could be renewed without the treasury key, and a repeat of one was a conflict.
- [archive-strikes-its-segment](bug-archive-strikes-its-segment.md): A restored archive struck its own segment from its list.
- [archives-unknown-to-a-returning-node](bug-archives-unknown-to-a-returning-node.md): A node that had missed the archives' new keys never caught up.
- [audit-calls-restore-damaged](bug-audit-calls-restore-damaged.md): `audit` called a freshly restored folder damaged.
- [audit-changes-backup](bug-audit-changes-backup.md): `audit` wrote to the backup that it read.
- [audit-checkpoint](bug-audit-checkpoint.md): `audit --resume` saved a state that it could not load, and called uncertified heights sound.
- [audit-passes-damaged-tail](bug-audit-passes-damaged-tail.md): `audit` called a log sound whose newest file was damaged.
- [background-reads-counted-as-callers](bug-background-reads-counted-as-callers.md): A gateway's own reads counted as a caller's.
- [backlog-limit-keeps-itself](bug-backlog-limit-keeps-itself.md): A gateway's backlog limit kept itself in force.
- [backup-asks-only-the-writer](bug-backup-asks-only-the-writer.md): `gateway backup` failed while the listed writer was down.
- [bad-sector-in-index](bug-bad-sector-in-index.md): A bad sector in a gateway's index stopped its start.
- [bank-admitted-in-lost-blocks](bug-bank-admitted-in-lost-blocks.md): A ceremony overlooked a bank, or a change of key, that it had no block of.
- [bank-that-joins-pays-again](bug-bank-that-joins-pays-again.md): A pacs.008 is paid again when its debtor's agent moves to a bank that joined later.
- [banks-share-a-thread](bug-banks-share-a-thread.md): One bank's hung thread held up the other banks of its process.
- [bare-mount-point](bug-bare-mount-point.md): A new or upgraded data folder took a bare mount point for its store.
- [bodies-outrun-their-pace](bug-bodies-outrun-their-pace.md): Bodies that had arrived together outran their bank's pace.
- [borrowed-spellings](bug-borrowed-spellings.md): A new bank could take over a spelling that named another.
- [both-gateway-keys-out-of-force](bug-both-gateway-keys-out-of-force.md): With both its payment and its gateway key out of force, a bank's rotation failed.
- [bounds-beyond-a-manifest](bug-bounds-beyond-a-manifest.md): Governance accepted bounds whose snapshots could not be read.
- [branch-paid-twice-after-upgrade](bug-branch-paid-twice-after-upgrade.md): After the upgrade, a branch's new bank paid again what its head office's bank had paid.
- [call-off-after-new-keys](bug-call-off-after-new-keys.md): A signer could not be freed by banks that had since replaced their governance keys.
- [calls-outlast-timeouts](bug-calls-outlast-timeouts.md): Calls outlasted their timeouts.
- [cancel-half-runs-another-bank](bug-cancel-half-runs-another-bank.md): A cancel at one bank cut an `account` command short at the others.
- [cancel-succeeds-with-gateways-held](bug-cancel-succeeds-with-gateways-held.md): `restart cancel` exited with 0 and left the gateways stopped.
- [cancelled-spacing](bug-cancelled-spacing.md): A cancelled pacs.008 was paid once its spaces were tidied.
- [cancelled-twins-after-move](bug-cancelled-twins-after-move.md): Cancelled twins are paid once their debtor has moved.
- [case-number-read-as-a-row](bug-case-number-read-as-a-row.md): A note of two lines was refused as joined rows.
- [ceremony-after-an-interrupted-change](bug-ceremony-after-an-interrupted-change.md): An interrupted move or change of identity key could not be finished while the ledger stood.
- [ceremony-below-a-move](bug-ceremony-below-a-move.md): A ceremony from before a node's move seated it at an address where it no longer listened.
- [ceremony-below-a-node-key](bug-ceremony-below-a-node-key.md): A ceremony from before a node's new identity key seated a node that could not connect.
- [ceremony-ignores-data-setting](bug-ceremony-ignores-data-setting.md): The restart ceremony ignored the setting `data`.
- [ceremony-voids-unasked](bug-ceremony-voids-unasked.md): A restart plan could void an answer that one more report would have kept.
- [client-sticks-to-a-401](bug-client-sticks-to-a-401.md): The TypeScript client took the other gateway's 401 for its answer, and stayed there.
- [clients-and-two-gateways](bug-clients-and-two-gateways.md): Clients stayed with a gateway that could not serve them.
- [clients-loose-ends](bug-clients-loose-ends.md): Four smaller faults of the clients.
- [closed-mark](bug-closed-mark.md): Closing the mark of an unfinished claim left its agent with no bank.
- [closed-tester](bug-closed-tester.md): Closing one empty account stopped every new agent of a bank.
- [commands-ignore-genesis-setting](bug-commands-ignore-genesis-setting.md): `submit` paid by another directory than the gateway.
- [commands-miss-tls](bug-commands-miss-tls.md): Commands lost a process that was given TLS.
- [commands-not-repeatable](bug-commands-not-repeatable.md): Interrupted rotations and moves could not be run again.
- [commands-outlast-timeout](bug-commands-outlast-timeout.md): Commands outlasted `--timeout` at a frozen gateway.
- [commands-stay-at-a-cut-off-gateway](bug-commands-stay-at-a-cut-off-gateway.md): `submit` and `account` stayed at a cut-off gateway while the spare was well.
- [commits-far-apart](bug-commits-far-apart.md): Gateways forgot a block's first COMMITs before the last one came.
- [conflict-on-an-open-operation](bug-conflict-on-an-open-operation.md): A paid transfer was answered `conflict`.
- [content-not-compared](bug-content-not-compared.md): `ACSC` for an invoice that JSON had paid under the same id.
- [copied-note-takes-a-later-directory](bug-copied-note-takes-a-later-directory.md): A spare adds a later directory to its copy of `upgraded`.
- [costly-calls-off-their-threads](bug-costly-calls-off-their-threads.md): A bank's costly calls ran on the socket threads, and on every core.
- [cut-account](bug-cut-account.md): A CSV that was cut inside its last account paid another one.
- [cut-fetch-called-damage](bug-cut-fetch-called-damage.md): A power loss during a state transfer was reported as damage.
- [cut-off-misjudged](bug-cut-off-misjudged.md): `rotate-node-key` and `move` misjudged whether the node was cut off.
- [cut-terms](bug-cut-terms.md): A CSV that was cut in its last deadline, reference or link was paid.
- [damaged-last-vote](bug-damaged-last-vote.md): Damage to the last synced vote could pass for a torn tail.
- [day-close-without-a-vote](bug-day-close-without-a-vote.md): `day close` succeeded though no vote was cast.
- [deaf-member](bug-deaf-member.md): A member that heard nothing kept getting turns.
- [decimal-comma-as-reference](bug-decimal-comma-as-reference.md): An unquoted `1,25` in every row was read as 1.00 with the reference 25.
- [decimal-comma-before-three-digits](bug-decimal-comma-before-three-digits.md): With three decimals, `75.000` paid 75 beside `0,250`.
- [declined-mark-counts-as-begun](bug-declined-mark-counts-as-begun.md): A bank that had no room for a mark took the agent later, when it was only asked.
- [deleted-history-row-comes-back](bug-deleted-history-row-comes-back.md): A row that was deleted from the agents' history comes back.
- [directory-index](bug-directory-index.md): A damaged directory index paid the account that a change had replaced.
- [directory-read-unasked](bug-directory-read-unasked.md): A start could read the directory again after a reload.
- [directory-title-refused](bug-directory-title-refused.md): A directory with the title `BIC,IBAN,Directory` was refused.
- [disk-fills](bug-disk-fills.md): One bank could add 200 GB to every node's disk at once.
- [dry-run-false-conflict](bug-dry-run-false-conflict.md): `submit --dry-run` calls a pacs.008 a conflict that the run pays.
- [dry-run-of-an-open-group](bug-dry-run-of-an-open-group.md): `submit --dry-run` crashed on a file whose last row is linked.
- [dry-run-repeats](bug-dry-run-repeats.md): A dry run called a repeated row valid.
- [early-certificate-not-synced](bug-early-certificate-not-synced.md): An early answer rested on a certificate that was not on disk.
- [eased-fault-tests](bug-eased-fault-tests.md): Fault tests that had been eased.
- [empty-write-loses-label](bug-empty-write-loses-label.md): A write with no valid operation lost its label.
- [endless-search](bug-endless-search.md): `searching` did not say that it might never end.
- [epochs-above-their-height](bug-epochs-above-their-height.md): `/v1/epochs` named a height below its last handover.
- [epochs-strand-a-member](bug-epochs-strand-a-member.md): The allowance of epochs kept an honest member from voting for hours.
- [every-call-marks-again](bug-every-call-marks-again.md): Each pacs.008 during the marking did all of it again.
- [expiry-with-no-offset](bug-expiry-with-no-offset.md): An expiry years ahead was rejected for having no offset.
- [export-hangs](bug-export-hangs.md): `export` waited for ever on a node that froze in the middle of it.
- [export-over-gaps](bug-export-over-gaps.md): `export transfers` passed over missing blocks.
- [failed-spare-stays](bug-failed-spare-stays.md): A spare that could not start broke every later `up` and key rotation.
- [false-marks](bug-false-marks.md): One bank could stop another's pacs.008 for good, with a few empty accounts.
- [feed-skips-after-restart](bug-feed-skips-after-restart.md): A reader of the feed skipped credits after a restart ceremony.
- [fenced-member-starts-view-storm](bug-fenced-member-starts-view-storm.md): A fenced member beside a slow disk started a storm of view changes.
- [fifth-gateway-fights](bug-fifth-gateway-fights.md): A bank's fifth gateway began an endless fight over the writer.
- [final-answers-for-bad-requests](bug-final-answers-for-bad-requests.md): Two requests that could never succeed got the wrong answer.
- [flood-drives-out-a-newcomer](bug-flood-drives-out-a-newcomer.md): A flood without a token can delay or drive out a new connection that has one.
- [flood-hides-a-pair](bug-flood-hides-a-pair.md): A member's flood pushed its own conflicting vote out of every witness.
- [fork-spoils-logs](bug-fork-spoils-logs.md): A node stored the blocks and handovers of a rival branch.
- [former-bank-upgrades-late](bug-former-bank-upgrades-late.md): A pacs.008 was paid again while its former bank had yet to upgrade.
- [founders-gone](bug-founders-gone.md): Once the founding nodes were gone, no empty disk could catch up.
- [full-window](bug-full-window.md): One lying leader stopped the ledger by filling the 32 MiB.
- [funding-while-time-is-ahead](bug-funding-while-time-is-ahead.md): No money could be issued while ledger time was over a week ahead.
- [gateway-needs-a-founder](bug-gateway-needs-a-founder.md): A restarted gateway never opened if no founding member ran.
- [gateways-depose-each-other](bug-gateways-depose-each-other.md): On starved hosts a bank's gateways deposed each other.
- [green-but-cannot-pay](bug-green-but-cannot-pay.md): A gateway that could not pay called itself healthy.
- [index-never-opens](bug-index-never-opens.md): One flipped bit kept an index from ever opening.
- [guessed-amounts](bug-guessed-amounts.md): `submit` paid a cut amount, and guessed at one with three decimals.
- [half-cut-member-and-slow-disk](bug-half-cut-member-and-slow-disk.md): A member that had lost some links started a storm of view changes beside a slow disk.
- [half-written-files](bug-half-written-files.md): A new file could be left empty under its final name.
- [halt-at-each-start](bug-halt-at-each-start.md): Once f+1 founding members had been replaced as cheats, every start was a halt.
- [headers-fill-heap](bug-headers-fill-heap.md): Waiting requests with many headers ran a gateway out of memory.
- [heights-went-back](bug-heights-went-back.md): A read was below a height that the client had seen.
- [held-bank-seems-stuck](bug-held-bank-seems-stuck.md): A bank that was held to its share of the log seemed stuck, and `up` failed.
- [hidden-certificate](bug-hidden-certificate.md): A certificate that only liars held kept a member aside for good.
- [hold-index](bug-hold-index.md): A posted hold was reported as open, or as never placed.
- [hung-disk-timeout](bug-hung-disk-timeout.md): After a hang of the disks, the timeout was a third of the hang.
- [idle-blocks-replay](bug-idle-blocks-replay.md): An idle member had three times as many blocks to replay as a busy one.
- [inherited-padding](bug-inherited-padding.md): Padding that became final in the next view cost its proposer nothing.
- [inherited-time](bug-inherited-time.md): Clocks decided whether a view could keep its base.
- [interrupted-backups](bug-interrupted-backups.md): A backup or restore that was cut short could not be run again, or passed for whole.
- [interrupted-claim](bug-interrupted-claim.md): A claim that timed out half way left a moved agent with no bank.
- [joined-bank-does-not-wait](bug-joined-bank-does-not-wait.md): A bank that joins after the upgrade pays a late bank's pacs.008 again.
- [layout-hangs](bug-layout-hangs.md): Virtual threads that waited for a class took every carrier.
- [joined-banks-name-not-marked](bug-joined-banks-name-not-marked.md): What a bank that joined had paid under 2.0.0 was paid again.
- [known-banks-shared](bug-known-banks-shared.md): Two nodes whose identity keys shared a folder wrote one `known-banks`.
- [largest-feed-section](bug-largest-feed-section.md): A valid block could make a bank's feed unreadable.
- [late-bank-marks-a-later-directory](bug-late-bank-marks-a-later-directory.md): A bank that could not write at its upgrade marked a later directory.
- [late-first-answer](bug-late-first-answer.md): `replayed: false` came after the other gateway had given the outcome.
- [late-letter-counts-a-twin](bug-late-letter-counts-a-twin.md): A late letter of a spare's former self was counted as a third gateway, for ever.
- [late-restart-signature](bug-late-restart-signature.md): A late signature on a restart forked a ledger that had gone on.
- [late-watcher-never-prunes](bug-late-watcher-never-prunes.md): A watcher that joined after the genesis never dropped a block.
- [letter-case-of-banks](bug-letter-case-of-banks.md): `b01-1` named an account, and `alder-1` did not.
- [liars-and-seats](bug-liars-and-seats.md): Liars can evict a member with bad links, and a lying standby can win a seat.
- [linked-id](bug-linked-id.md): `cancel` said `cancelled` for linked transfers that had paid.
- [listing-cut-short](bug-listing-cut-short.md): An empty page of a listing made a gateway delete its backups.
- [long-block-puts-off-transfer](bug-long-block-puts-off-transfer.md): One long block put off a starved member's next state transfer.
- [long-idle-interval](bug-long-idle-interval.md): An accepted `idle_interval` made a healthy ledger refuse payments.
- [long-list-deposes-writer](bug-long-list-deposes-writer.md): A spare that forwarded a long list took over from a healthy writer.
- [loser-blocks-the-rightful-bank](bug-loser-blocks-the-rightful-bank.md): A lost claim stopped an agent at its own bank.
- [lost-node-key](bug-lost-node-key.md): A lost identity key could not be replaced.
- [lost-output](bug-lost-output.md): `feed --follow` dropped credits when its output failed.
- [maintenance-times-itself](bug-maintenance-times-itself.md): The maintenance drill timed its own queue.
- [malformed-errand](bug-malformed-errand.md): A malformed message between two gateways stopped the process.
- [many-new-agents](bug-many-new-agents.md): A message with thousands of new agents timed out.
- [marks-of-another-ledger](bug-marks-of-another-ledger.md): A signer's marks did not name their ledger.
- [metrics-of-other-banks](bug-metrics-of-other-banks.md): One bank's token read every bank's metrics.
- [millions-read-as-thousands](bug-millions-read-as-thousands.md): `1'500.000` was paid as 1,500.
- [mistyped-bank-name](bug-mistyped-bank-name.md): A mistyped `bank:` sent the caller to a former bank that never was.
- [move-back](bug-move-back.md): `bank move` back from an unreachable address exited 0 and did nothing.
- [move-own-interface](bug-move-own-interface.md): `bank move` left a node on its old port.
- [moved-debtor](bug-moved-debtor.md): After a change of the directory a pacs.008 was paid again, or shown with the wrong payee.
- [names-stall-banks](bug-names-stall-banks.md): One bank's small requests held up the other banks.
- [new-act-in-an-old-block](bug-new-act-in-an-old-block.md): A liar's act in an old block replayed to another result.
- [new-after-a-lookup](bug-new-after-a-lookup.md): `replayed: false` came after a lookup had given the outcome.
- [new-folder-passes-for-upgraded](bug-new-folder-passes-for-upgraded.md): A gateway that was killed at its first start passed for an upgraded one.
- [new-plan-is-the-refused-one](bug-new-plan-is-the-refused-one.md): After a call-off, the next plan counts as the refused one.
- [no-ceremony-below-new-keys](bug-no-ceremony-below-new-keys.md): No ceremony could be signed below a third of the banks' new governance keys.
- [no-room-for-marks](bug-no-room-for-marks.md): A bank with no room for accounts at its upgrade never marked its agents.
- [no-snapshot-to-fetch](bug-no-snapshot-to-fetch.md): A node that needed a snapshot could wait long for one.
- [node-key-in-a-stall](bug-node-key-in-a-stall.md): `rotate-node-key` in a short stall stopped the ledger.
- [node-key-missing](bug-node-key-missing.md): A crash inside `rotate-node-key` left a node with no key file.
- [note-read-as-deadline](bug-note-read-as-deadline.md): The end of a note was read as a deadline.
- [old-committee-returns](bug-old-committee-returns.md): With `--members-gone`, what the old committee certifies when it returns is void.
- [old-disk-after-outage](bug-old-disk-after-outage.md): An old disk was not fenced after a general outage, and its honest bank was convicted.
- [old-finalize-denied](bug-old-finalize-denied.md): A NULLIFY that denied a FINALIZE over a minute old went unproved.
- [old-report-speaks-for-a-bank](bug-old-report-speaks-for-a-bank.md): The old report of an absent bank counted as its word.
- [old-roster-pays-again](bug-old-roster-pays-again.md): `submit` paid a pacs.008 again if it started while its bank's host restarted.
- [ordinary-files](bug-ordinary-files.md): Ordinary files were refused, and one was misreported.
- [outage-inside-a-swap](bug-outage-inside-a-swap.md): An outage inside a swap needs a quorum of both committees.
- [overload-seed-drains-late](bug-overload-seed-drains-late.md): An overload's backlog drained a second too late.
- [own-early-answer-lost](bug-own-early-answer-lost.md): In an outage a gateway could not repeat its own early answer.
- [own-expiry-ignored](bug-own-expiry-ignored.md): A transaction was paid after its own expiry.
- [own-floor-above-the-nodes](bug-own-floor-above-the-nodes.md): An `own_floor` read asked for more than its caller had seen.
- [pending-message-after-move](bug-pending-message-after-move.md): A pending pacs.008 is paid again after its debtor moves.
- [plan-chosen-over-refused-seats](bug-plan-chosen-over-refused-seats.md): A restart is chosen over the refusals of the banks that it seats.
- [pledge-of-unseen-blocks](bug-pledge-of-unseen-blocks.md): An archive pledged blocks that it had never seen.
- [port-of-a-stopped-node](bug-port-of-a-stopped-node.md): `bank move` and `add-spare` gave away the port of a stopped node.
- [preloaded-provider](bug-preloaded-provider.md): The SDK could not sign if its host had loaded the Corretto provider first.
- [proposal-hid-keys](bug-proposal-hid-keys.md): A proposal could hide another bank's payment key.
- [pruner-never-refills](bug-pruner-never-refills.md): A node set to `prune` never fetched blocks that no archive had signed for.
- [quiet-start-keeps-quorum-apart](bug-quiet-start-keeps-quorum-apart.md): The quiet start kept a returning quorum apart for 12 s.
- [reads-in-an-outage](bug-reads-in-an-outage.md): What was certified could not be read without a quorum.
- [receipt-of-abandoned-branch](bug-receipt-of-abandoned-branch.md): A receipt of an abandoned branch counts below the restart.
- [refusals-and-signatures-deadlock](bug-refusals-and-signatures-deadlock.md): Honest signatures and refusals of one plan stop the ledger for good.
- [refused-beside-an-unheard-twin](bug-refused-beside-an-unheard-twin.md): A writer took silence for proof that it was the bank's only gateway.
- [refused-but-paid](bug-refused-but-paid.md): A paid id was `refused`, and a gateway that started in an outage refused nothing.
- [rejection-reason](bug-rejection-reason.md): A resend of a rejected pacs.008 lost its reason, and a new gateway its salt.
- [remove-node-on-a-stale-word](bug-remove-node-on-a-stale-word.md): `bank remove-node` believed a node that was behind, and failed on a folder's only node.
- [removed-node-in-layout](bug-removed-node-in-layout.md): A removed node broke `up` and the restart ceremony.
- [renewed-certificate](bug-renewed-certificate.md): Commands lost a running process once its certificate was renewed.
- [reordered-twins-after-move](bug-reordered-twins-after-move.md): After a debtor moves, `submit` pays what the old bank calls a duplicate.
- [repeated-approval-conflicts](bug-repeated-approval-conflicts.md): Repeating an unsigned approval was a `conflict` once the bank had a treasury key.
- [repeated-batches](bug-repeated-batches.md): A lying leader had 32 MiB of repeated batches stored in each turn.
- [replaced-key-cancels-and-finishes](bug-replaced-key-cancels-and-finishes.md): `restart cancel` and `restart finish` counted a replaced governance key.
- [replaced-key-signs-restart](bug-replaced-key-signs-restart.md): A replaced governance key still reported and signed in a restart.
- [replayed-came-late](bug-replayed-came-late.md): `replayed: false` came after the caller had the outcome.
- [report-takes-silence-for-a-stall](bug-report-takes-silence-for-a-stall.md): `restart report` took a silent process for a stopped ledger.
- [report-while-ledger-runs](bug-report-while-ledger-runs.md): A restart report went through while the ledger ran, with no way back.
- [reports-failover](bug-reports-failover.md): A day's reports never turned to the spare gateway.
- [rerun-leaves-node-down](bug-rerun-leaves-node-down.md): A second run of `rotate-node-key` or `move` left the node stopped.
- [resends-fill-heap](bug-resends-fill-heap.md): Resends in an outage ran a gateway out of memory.
- [reserved-id-speaks-for-the-bank](bug-reserved-id-speaks-for-the-bank.md): A caller can use the id of a claim's victory.
- [respaced-twin-of-first-release](bug-respaced-twin-of-first-release.md): A later twin of 1.0.0 was paid again with one more space.
- [respaced-twin](bug-respaced-twin.md): A twin was paid again if its identifier alone gained a space.
- [restarts-file-missing-or-old](bug-restarts-file-missing-or-old.md): `verify` accepted a voided receipt again at a bank that had finished.
- [resting-node-in-restart](bug-resting-node-in-restart.md): A restart could not seat a resting node.
- [restore-holds-all-banks](bug-restore-holds-all-banks.md): A gateway process answered no bank until all were restored.
- [restore-makes-an-archive](bug-restore-makes-an-archive.md): A restore made a pruning node an archive for good.
- [restored-node-exits](bug-restored-node-exits.md): A node with an old disk and a slow clock exited.
- [revoked-next-key](bug-revoked-next-key.md): A rotation put a revoked key back in force.
- [revoked-node-key](bug-revoked-node-key.md): A revoked node key could read from a starting node.
- [rollback-plot-fences-its-liars](bug-rollback-plot-fences-its-liars.md): The simulator's rollback fenced its own liars.
- [rollback-seen-only-by-liars](bug-rollback-seen-only-by-liars.md): An old disk is not fenced if its lost votes reached only liars.
- [rotation-after-restore](bug-rotation-after-restore.md): A restore followed by `rotate-node-key` costs an archive its stored segments.
- [rotation-revokes-copy](bug-rotation-revokes-copy.md): `rotate-key` revoked the key that a gateway still used.
- [rotation-trusts-settings](bug-rotation-trusts-settings.md): `bank rotate-key` revokes the key that a running gateway uses.
- [row-takes-a-joined-banks-name](bug-row-takes-a-joined-banks-name.md): A gateway started with a row that gave a joined bank's name to another.
- [schema-versions](bug-schema-versions.md): A paid pacs.008 was rejected in another version of the schema.
- [sdk-spare-never-opens](bug-sdk-spare-never-opens.md): The SDK's `opened()` never completed with the setting `spare`.
- [second-report-ignores-gateway](bug-second-report-ignores-gateway.md): A second `restart report` ignored `--gateway-data`.
- [seeds-miss-the-second-certificate](bug-seeds-miss-the-second-certificate.md): Some seeds of `forks` never reached their second certificate.
- [seeds-refuse-what-is-placed](bug-seeds-refuse-what-is-placed.md): A gateway refused a transfer that was already on the ledger.
- [set-ups-left-to-chance](bug-set-ups-left-to-chance.md): Two tests left their set-ups to chance.
- [settled-message-rejected-after-upgrade](bug-settled-message-rejected-after-upgrade.md): A pacs.008 that release 2.0.0 called settled is rejected after the upgrade.
- [share-in-standstill](bug-share-in-standstill.md): A bank's share of the log, and much else, waited for ledger time that stood still.
- [share-of-a-starved-thread](bug-share-of-a-starved-thread.md): On starved cores a bank could take all of the socket threads.
- [shared-bic-pays-again](bug-shared-bic-pays-again.md): A founder paid again what another bank with its BIC had paid.
- [shift-before-a-quoted-amount](bug-shift-before-a-quoted-amount.md): A shifted row was paid if its true amount was quoted or spaced.
- [shifted-row](bug-shifted-row.md): A comma in a note moved another number into the amount's column.
- [signer-behind-the-next-ballot](bug-signer-behind-the-next-ballot.md): A bank that had accepted one ballot could not sign a later one with more blocks.
- [signer-helps-with-another-data-folder](bug-signer-helps-with-another-data-folder.md): Signers of a restart certify with the old committee when their volumes come back.
- [signer-of-2.0.0-cannot-cancel](bug-signer-of-2.0.0-cannot-cancel.md): A bank that had signed a restart under 2.0.0 could never cancel.
- [simulated-start](bug-simulated-start.md): A simulated node heard messages before its start had returned.
- [skipped-blocks-unaudited](bug-skipped-blocks-unaudited.md): A watcher never checked the blocks that it skipped.
- [slow-after-blackout](bug-slow-after-blackout.md): Service did not resume within 10 s of a blackout on shared machines.
- [slow-disk-keeps-seat-unfilled](bug-slow-disk-keeps-seat-unfilled.md): While the quorum needed a slow disk, no seat was refilled.
- [slow-disks](bug-slow-disks.md): Two slow disks started a storm of view changes.
- [small-refusals-of-clients](bug-small-refusals-of-clients.md): Five small faults of the clients.
- [spaces-in-an-identifier](bug-spaces-in-an-identifier.md): A pacs.008 was paid twice if only the spaces in an identifier differed.
- [spare-marks-mount](bug-spare-marks-mount.md): A bare mount point still becomes a `folder` store.
- [spare-misses-open-ids](bug-spare-misses-open-ids.md): A spare called an id unused that its writer was paying.
- [spare-never-filled](bug-spare-never-filled.md): After one failure, no spare log segment was prepared until a restart.
- [spare-not-counted](bug-spare-not-counted.md): The commands left a running spare uncounted.
- [split-amounts](bug-split-amounts.md): An unquoted `1,250.00` was paid as 1.00, and other misread rows.
- [split-twin-rejected](bug-split-twin-rejected.md): `submit` had a twin rejected because 1.0.0 had paid its like.
- [stale-absence](bug-stale-absence.md): A command took a stale "no such account" as final.
- [stale-block-index](bug-stale-block-index.md): A node served the blocks of other heights.
- [stale-key-request](bug-stale-key-request.md): A member that returned with its whole disk lost its key to a stale act.
- [standby-reaches-few](bug-standby-reaches-few.md): A standby that reached too few members took a seat that worked.
- [starting-gateway-deposes-the-writer](bug-starting-gateway-deposes-the-writer.md): A gateway that had just started deposed a healthy writer.
- [starved-watchers-redial](bug-starved-watchers-redial.md): Starved watchers lost their links again and again.
- [steep-overload](bug-steep-overload.md): A steep overload outlasts its cause.
- [store-alarm-stays](bug-store-alarm-stays.md): `store_failing` stayed on after the store had come back.
- [stray-quotes-join-rows](bug-stray-quotes-join-rows.md): Two stray quotation marks joined rows.
- [suspended-bank-has-no-word](bug-suspended-bank-has-no-word.md): After the upgrade a suspended bank did not answer for a pacs.008 that it paid.
- [suspended-bank-stolen-key](bug-suspended-bank-stolen-key.md): A suspended bank's stolen key could not be revoked.
- [suspended-gateway-cannot-read-ids](bug-suspended-gateway-cannot-read-ids.md): A bank that was suspended at its upgrade did not answer for what it had paid.
- [tax-year-rejected-in-another-version](bug-tax-year-rejected-in-another-version.md): A paid transaction with a tax year was rejected in another version of the schema.
- [test-depends-on-a-logger](bug-test-depends-on-a-logger.md): A test failed after a command had run in its JVM.
- [three-keys-create-money](bug-three-keys-create-money.md): Payment keys could create money on a ledger of release 1.0.0.
- [time-ahead-drops-roster-file](bug-time-ahead-drops-roster-file.md): A returning node threw its `roster.json` away while ledger time was ahead.
- [time-ahead](bug-time-ahead.md): Ledger time that was ahead locked out acts, swaps and the ceremony.
- [title-taken-for-data](bug-title-taken-for-data.md): A title above a header was taken for data.
- [tls-half-close](bug-tls-half-close.md): A TLS caller that closed its side lost its answers.
- [transfer-across-a-fork](bug-transfer-across-a-fork.md): A state transfer carried a node across a fork.
- [treasury-cancel-unlogged](bug-treasury-cancel-unlogged.md): A cancel with the treasury's token was not logged.
- [twins-out-of-order](bug-twins-out-of-order.md): `submit` applied twins out of order after a stall.
- [twins-outlast-timeout](bug-twins-outlast-timeout.md): A resend with many sets of twins outlasted its timeout at a spare.
- [two-banks-one-bic](bug-two-banks-one-bic.md): The ledger admitted two banks with one BIC.
- [two-branches-no-view](bug-two-branches-no-view.md): No view opens when a proposer has signed two branches and f others are down.
- [two-kinds-of-slow-member](bug-two-kinds-of-slow-member.md): Two members that were slow in different ways started a storm of view changes.
- [uetr-of-version-8](bug-uetr-of-version-8.md): A UETR of version 8 was never paid.
- [uetr-takes-the-registers-ids](bug-uetr-takes-the-registers-ids.md): A customer's UETR could take an id of the register of agents.
- [unbounded-store-answers](bug-unbounded-store-answers.md): An object store's answer could end a node or a gateway.
- [unchallenged-pledge](bug-unchallenged-pledge.md): Nothing challenged an archive's pledge.
- [unheard-twin-shows-outcomes](bug-unheard-twin-shows-outcomes.md): A spare showed outcomes that its writer then called new.
- [unit-used-up-its-starts](bug-unit-used-up-its-starts.md): A command could not start a unit that had used up its starts.
- [unjoined-header](bug-unjoined-header.md): A header that did not join the block below it went unproved.
- [unlisted-debtor-refused](bug-unlisted-debtor-refused.md): `verify-message` refuses a true payment from a debtor that is not listed.
- [unmounted-store](bug-unmounted-store.md): A `folder` store that was not mounted passed for an empty one.
- [unpaid-twin-said-to-be-paid](bug-unpaid-twin-said-to-be-paid.md): A first twin that no bank paid was rejected as `paid_by_another_bank`.
- [unproven-roster](bug-unproven-roster.md): Accounts were named by a roster that nobody had proven.
- [unsealed-twins](bug-unsealed-twins.md): An altered message paid a twin of release 1.0.0 again.
- [up-returns-early](bug-up-returns-early.md): `up` returned while banks were still opening, if one bank of their process was suspended.
- [upgrade-leaves-paid-message-to-former-bank](bug-upgrade-leaves-paid-message-to-former-bank.md): After the upgrade from 2.0.0, a paid pacs.008 is left to a bank that never paid it.
- [upgrade-stops-signers-ledger](bug-upgrade-stops-signers-ledger.md): The upgrade stopped a ledger that had run on past an unfinished plan.
- [upgraded-former-bank-has-no-word](bug-upgraded-former-bank-has-no-word.md): No bank answered for an agent that moved before its first payment since the upgrade.
- [verify-beside-a-restart](bug-verify-beside-a-restart.md): `verify` accepted a voided receipt in the folder of a bank that had voided it.
- [verify-message](bug-verify-message.md): `verify-message` passed a payment to another account.
- [void-receipt-of-an-unheard-bank](bug-void-receipt-of-an-unheard-bank.md): A voided receipt verified if its holder gave no word.
- [voided-answers](bug-voided-answers.md): Gateways answered `applied` for transfers that a restart ceremony had voided.
- [waiver-drops-true-marks](bug-waiver-drops-true-marks.md): Disregarding one false mark had another agent's pacs.008 paid twice.
- [waiver-not-logged](bug-waiver-not-logged.md): The id of a waiver could be missing from the log.
- [watcher-keeps-sealed-history](bug-watcher-keeps-sealed-history.md): A watcher that was restored from an archive's backup kept all its sealed blocks.
- [watcher-learns-no-epoch](bug-watcher-learns-no-epoch.md): A watcher with no blocks refused the proofs of later epochs.
- [weightless-opening](bug-weightless-opening.md): An unchecked opening weighed nothing.
- [wiped-gateway-counts-as-heard](bug-wiped-gateway-counts-as-heard.md): A wiped gateway that was started again counts as heard, and a certificate is voided unasked.
- [wiped-gateway-waits](bug-wiped-gateway-waits.md): A wiped gateway with no backup and no twin cannot pay until it has rebuilt.
- [wiped-signer-takes-a-seat](bug-wiped-signer-takes-a-seat.md): A signer's node that loses its disk follows the old committee and takes a seat in it.
- [woken-writer-calls-it-new](bug-woken-writer-calls-it-new.md): A writer that woke up deposed called an outcome new that a lookup had given.
- [zero-wait](bug-zero-wait.md): A liar's wait of 0 ms cancelled every refill while ledger time stood still.
