# Bugs

One note for each bug: how it showed, its cause and its cure. A note describes the code of its time. The open ones are in
[the README](../../README.md#known-issues) and [the other known issues](../../docs/known-issues.md), and the decisions in [the journal](../README.md).

## Ordering, membership and watchers

- [alarm-lost-at-a-kill](alarm-lost-at-a-kill.md): A kill could lose a watcher's alarm about a false signature.
- [deaf-member](deaf-member.md): A member that heard nothing kept getting turns.
- [epochs-strand-a-member](epochs-strand-a-member.md): The allowance of epochs kept an honest member from voting for hours.
- [fenced-member-starts-view-storm](fenced-member-starts-view-storm.md): A fenced member beside a slow disk started a storm of view changes.
- [flood-hides-a-pair](flood-hides-a-pair.md): A member's flood pushed its own conflicting vote out of every witness.
- [full-window](full-window.md): One lying leader stopped the ledger by filling the 32 MiB.
- [half-cut-member-and-slow-disk](half-cut-member-and-slow-disk.md): A member that had lost some links started a storm of view changes beside a slow disk.
- [hidden-certificate](hidden-certificate.md): A certificate that only liars held kept a member aside for good.
- [hung-disk-timeout](hung-disk-timeout.md): After a hang of the disks, the timeout was a third of the hang.
- [inherited-padding](inherited-padding.md): Padding that became final in the next view cost its proposer nothing.
- [inherited-time](inherited-time.md): Clocks decided whether a view could keep its base.
- [liars-and-seats](liars-and-seats.md): Liars can evict a member with bad links, and a lying standby can win a seat.
- [long-idle-interval](long-idle-interval.md): An accepted `idle_interval` made a healthy ledger refuse payments.
- [old-finalize-denied](old-finalize-denied.md): A NULLIFY that denied a FINALIZE over a minute old went unproved.
- [outage-inside-a-swap](outage-inside-a-swap.md): An outage inside a swap needs a quorum of both committees.
- [quiet-start-keeps-quorum-apart](quiet-start-keeps-quorum-apart.md): The quiet start kept a returning quorum apart for 12 s.
- [repeated-batches](repeated-batches.md): A lying leader had 32 MiB of repeated batches stored in each turn.
- [rollback-seen-only-by-liars](rollback-seen-only-by-liars.md): An old disk is not fenced if its lost votes reached only liars.
- [skipped-blocks-unaudited](skipped-blocks-unaudited.md): A watcher never checked the blocks that it skipped.
- [slow-disk-keeps-seat-unfilled](slow-disk-keeps-seat-unfilled.md): While the quorum needed a slow disk, no seat was refilled.
- [slow-disks](slow-disks.md): Two slow disks started a storm of view changes.
- [stale-key-request](stale-key-request.md): A member that returned with its whole disk lost its key to a stale act.
- [standby-reaches-few](standby-reaches-few.md): A standby that reached too few members took a seat that worked.
- [starved-watchers-redial](starved-watchers-redial.md): Starved watchers lost their links again and again.
- [steep-overload](steep-overload.md): A steep overload outlasts its cause.
- [two-branches-no-view](two-branches-no-view.md): No view opens when a proposer has signed two branches and f others are down.
- [two-kinds-of-slow-member](two-kinds-of-slow-member.md): Two members that were slow in different ways started a storm of view changes.
- [unjoined-header](unjoined-header.md): A header that did not join the block below it went unproved.
- [watcher-learns-no-epoch](watcher-learns-no-epoch.md): A watcher with no blocks refused the proofs of later epochs.
- [weightless-opening](weightless-opening.md): An unchecked opening weighed nothing.

## The ledger's rules

- [approval-expiry](approval-expiry.md): An approval could be renewed without the treasury key, and a repeat of one was a conflict.
- [bounds-beyond-a-manifest](bounds-beyond-a-manifest.md): Governance accepted bounds whose snapshots could not be read.
- [day-close-without-a-vote](day-close-without-a-vote.md): `day close` succeeded though no vote was cast.
- [funding-while-time-is-ahead](funding-while-time-is-ahead.md): No money could be issued while ledger time was over a week ahead.
- [hold-index](hold-index.md): A posted hold was reported as open, or as never placed.
- [largest-feed-section](largest-feed-section.md): A valid block could make a bank's feed unreadable.
- [repeated-approval-conflicts](repeated-approval-conflicts.md): Repeating an unsigned approval was a `conflict` once the bank had a treasury key.
- [three-keys-create-money](three-keys-create-money.md): Payment keys could create money on a ledger of release 1.0.0.
- [time-ahead](time-ahead.md): Ledger time that was ahead locked out acts, swaps and the ceremony.
- [time-ahead-drops-roster-file](time-ahead-drops-roster-file.md): A returning node threw its `roster.json` away while ledger time was ahead.
- [treasury-cancel-unlogged](treasury-cancel-unlogged.md): A cancel with the treasury's token was not logged.
- [two-banks-one-bic](two-banks-one-bic.md): The ledger admitted two banks with one BIC.

## Storage and catching up

- [archive-strikes-its-segment](archive-strikes-its-segment.md): A restored archive struck its own segment from its list.
- [archives-unknown-to-a-returning-node](archives-unknown-to-a-returning-node.md): A node that had missed the archives' new keys never caught up.
- [audit-calls-restore-damaged](audit-calls-restore-damaged.md): `audit` called a freshly restored folder damaged.
- [audit-changes-backup](audit-changes-backup.md): `audit` wrote to the backup that it read.
- [audit-checkpoint](audit-checkpoint.md): `audit --resume` saved a state that it could not load, and called uncertified heights sound.
- [audit-passes-damaged-tail](audit-passes-damaged-tail.md): `audit` called a log sound whose newest file was damaged.
- [bare-mount-point](bare-mount-point.md): A new or upgraded data folder took a bare mount point for its store.
- [cut-fetch-called-damage](cut-fetch-called-damage.md): A power loss during a state transfer was reported as damage.
- [damaged-last-vote](damaged-last-vote.md): Damage to the last synced vote could pass for a torn tail.
- [disk-fills](disk-fills.md): One bank could add 200 GB to every node's disk at once.
- [fork-spoils-logs](fork-spoils-logs.md): A node stored the blocks and handovers of a rival branch.
- [founders-gone](founders-gone.md): Once the founding nodes were gone, no empty disk could catch up.
- [halt-at-each-start](halt-at-each-start.md): Once f+1 founding members had been replaced as cheats, every start was a halt.
- [idle-blocks-replay](idle-blocks-replay.md): An idle member had three times as many blocks to replay as a busy one.
- [late-watcher-never-prunes](late-watcher-never-prunes.md): A watcher that joined after the genesis never dropped a block.
- [listing-cut-short](listing-cut-short.md): An empty page of a listing made a gateway delete its backups.
- [long-block-puts-off-transfer](long-block-puts-off-transfer.md): One long block put off a starved member's next state transfer.
- [no-snapshot-to-fetch](no-snapshot-to-fetch.md): A node that needed a snapshot could wait long for one.
- [old-disk-after-outage](old-disk-after-outage.md): An old disk was not fenced after a general outage, and its honest bank was convicted.
- [pledge-of-unseen-blocks](pledge-of-unseen-blocks.md): An archive pledged blocks that it had never seen.
- [pruner-never-refills](pruner-never-refills.md): A node set to `prune` never fetched blocks that no archive had signed for.
- [restore-makes-an-archive](restore-makes-an-archive.md): A restore made a pruning node an archive for good.
- [restored-node-exits](restored-node-exits.md): A node with an old disk and a slow clock exited.
- [spare-marks-mount](spare-marks-mount.md): A bare mount point still becomes a `folder` store.
- [stale-block-index](stale-block-index.md): A node served the blocks of other heights.
- [store-alarm-stays](store-alarm-stays.md): `store_failing` stayed on after the store had come back.
- [transfer-across-a-fork](transfer-across-a-fork.md): A state transfer carried a node across a fork.
- [unbounded-store-answers](unbounded-store-answers.md): An object store's answer could end a node or a gateway.
- [unchallenged-pledge](unchallenged-pledge.md): Nothing challenged an archive's pledge.
- [unmounted-store](unmounted-store.md): A `folder` store that was not mounted passed for an empty one.
- [watcher-keeps-sealed-history](watcher-keeps-sealed-history.md): A watcher that was restored from an archive's backup kept all its sealed blocks.

## The restart ceremony

- [abandon-branch-on-a-volume](abandon-branch-on-a-volume.md): `--abandon-branch` failed where a node's data folder was a mount point.
- [abandoned-branch-fetched-again](abandoned-branch-fetched-again.md): After a restart, an empty node took the abandoned branch from any peer that had it.
- [abandoned-branch-in-object-store](abandoned-branch-in-object-store.md): An archive took an abandoned branch back from its object store.
- [abandoned-segments](abandoned-segments.md): An emptied node took an abandoned branch back from its store.
- [absent-member-stops-under-restart](absent-member-stops-under-restart.md): An absent member from an abandoned branch stopped itself at every start.
- [absent-node-above-restart](absent-node-above-restart.md): An absent node with voided blocks never followed a restart, and accused the new members.
- [absent-node-with-newer-governance-keys](absent-node-with-newer-governance-keys.md): An absent node does not follow a restart below a governance key that it has executed.
- [bank-admitted-in-lost-blocks](bank-admitted-in-lost-blocks.md): A ceremony overlooked a bank, or a change of key, that it had no block of.
- [call-off-after-new-keys](call-off-after-new-keys.md): A signer could not be freed by banks that had since replaced their governance keys.
- [cancel-succeeds-with-gateways-held](cancel-succeeds-with-gateways-held.md): `restart cancel` exited with 0 and left the gateways stopped.
- [ceremony-after-an-interrupted-change](ceremony-after-an-interrupted-change.md): An interrupted move or change of identity key could not be finished while the ledger stood.
- [ceremony-below-a-move](ceremony-below-a-move.md): A ceremony from before a node's move seated it at an address where it no longer listened.
- [ceremony-below-a-node-key](ceremony-below-a-node-key.md): A ceremony from before a node's new identity key seated a node that could not connect.
- [ceremony-ignores-data-setting](ceremony-ignores-data-setting.md): The restart ceremony ignored the setting `data`.
- [ceremony-voids-unasked](ceremony-voids-unasked.md): A restart plan could void an answer that one more report would have kept.
- [feed-skips-after-restart](feed-skips-after-restart.md): A reader of the feed skipped credits after a restart ceremony.
- [known-banks-shared](known-banks-shared.md): Two nodes whose identity keys shared a folder wrote one `known-banks`.
- [late-restart-signature](late-restart-signature.md): A late signature on a restart forked a ledger that had gone on.
- [marks-of-another-ledger](marks-of-another-ledger.md): A signer's marks did not name their ledger.
- [new-plan-is-the-refused-one](new-plan-is-the-refused-one.md): After a call-off, the next plan counts as the refused one.
- [no-ceremony-below-new-keys](no-ceremony-below-new-keys.md): No ceremony could be signed below a third of the banks' new governance keys.
- [old-committee-returns](old-committee-returns.md): With `--members-gone`, what the old committee certifies when it returns is void.
- [old-report-speaks-for-a-bank](old-report-speaks-for-a-bank.md): The old report of an absent bank counted as its word.
- [plan-chosen-over-refused-seats](plan-chosen-over-refused-seats.md): A restart is chosen over the refusals of the banks that it seats.
- [receipt-of-abandoned-branch](receipt-of-abandoned-branch.md): A receipt of an abandoned branch counts below the restart.
- [refusals-and-signatures-deadlock](refusals-and-signatures-deadlock.md): Honest signatures and refusals of one plan stop the ledger for good.
- [replaced-key-cancels-and-finishes](replaced-key-cancels-and-finishes.md): `restart cancel` and `restart finish` counted a replaced governance key.
- [replaced-key-signs-restart](replaced-key-signs-restart.md): A replaced governance key still reported and signed in a restart.
- [report-takes-silence-for-a-stall](report-takes-silence-for-a-stall.md): `restart report` took a silent process for a stopped ledger.
- [report-while-ledger-runs](report-while-ledger-runs.md): A restart report went through while the ledger ran, with no way back.
- [restarts-file-missing-or-old](restarts-file-missing-or-old.md): `verify` accepted a voided receipt again at a bank that had finished.
- [resting-node-in-restart](resting-node-in-restart.md): A restart could not seat a resting node.
- [second-report-ignores-gateway](second-report-ignores-gateway.md): A second `restart report` ignored `--gateway-data`.
- [signer-behind-the-next-ballot](signer-behind-the-next-ballot.md): A bank that had accepted one ballot could not sign a later one with more blocks.
- [signer-helps-with-another-data-folder](signer-helps-with-another-data-folder.md): Signers of a restart certify with the old committee when their volumes come back.
- [signer-of-2.0.0-cannot-cancel](signer-of-2.0.0-cannot-cancel.md): A bank that had signed a restart under 2.0.0 could never cancel.
- [upgrade-stops-signers-ledger](upgrade-stops-signers-ledger.md): The upgrade stopped a ledger that had run on past an unfinished plan.
- [verify-beside-a-restart](verify-beside-a-restart.md): `verify` accepted a voided receipt in the folder of a bank that had voided it.
- [void-receipt-of-an-unheard-bank](void-receipt-of-an-unheard-bank.md): A voided receipt verified if its holder gave no word.
- [voided-answers](voided-answers.md): Gateways answered `applied` for transfers that a restart ceremony had voided.
- [wiped-gateway-counts-as-heard](wiped-gateway-counts-as-heard.md): A wiped gateway that was started again counts as heard, and a certificate is voided unasked.
- [wiped-signer-takes-a-seat](wiped-signer-takes-a-seat.md): A signer's node that loses its disk follows the old committee and takes a seat in it.

## Gateways and clients

- [abandoned-calls](abandoned-calls.md): A cold gateway worked only for callers that had gone.
- [accents](accents.md): One bank's accents held up a gateway's other banks.
- [any-count-of-gateways](any-count-of-gateways.md): The SDK took any count of gateways.
- [background-reads-counted-as-callers](background-reads-counted-as-callers.md): A gateway's own reads counted as a caller's.
- [backlog-limit-keeps-itself](backlog-limit-keeps-itself.md): A gateway's backlog limit kept itself in force.
- [backup-asks-only-the-writer](backup-asks-only-the-writer.md): `gateway backup` failed while the listed writer was down.
- [bad-sector-in-index](bad-sector-in-index.md): A bad sector in a gateway's index stopped its start.
- [banks-share-a-thread](banks-share-a-thread.md): One bank's hung thread held up the other banks of its process.
- [bodies-outrun-their-pace](bodies-outrun-their-pace.md): Bodies that had arrived together outran their bank's pace.
- [calls-outlast-timeouts](calls-outlast-timeouts.md): Calls outlasted their timeouts.
- [client-sticks-to-a-401](client-sticks-to-a-401.md): The TypeScript client took the other gateway's 401 for its answer, and stayed there.
- [clients-and-two-gateways](clients-and-two-gateways.md): Clients stayed with a gateway that could not serve them.
- [clients-loose-ends](clients-loose-ends.md): Four smaller faults of the clients.
- [commits-far-apart](commits-far-apart.md): Gateways forgot a block's first COMMITs before the last one came.
- [conflict-on-an-open-operation](conflict-on-an-open-operation.md): A paid transfer was answered `conflict`.
- [content-not-compared](content-not-compared.md): `ACSC` for an invoice that JSON had paid under the same id.
- [costly-calls-off-their-threads](costly-calls-off-their-threads.md): A bank's costly calls ran on the socket threads, and on every core.
- [early-certificate-not-synced](early-certificate-not-synced.md): An early answer rested on a certificate that was not on disk.
- [empty-write-loses-label](empty-write-loses-label.md): A write with no valid operation lost its label.
- [epochs-above-their-height](epochs-above-their-height.md): `/v1/epochs` named a height below its last handover.
- [failed-spare-stays](failed-spare-stays.md): A spare that could not start broke every later `up` and key rotation.
- [fifth-gateway-fights](fifth-gateway-fights.md): A bank's fifth gateway began an endless fight over the writer.
- [final-answers-for-bad-requests](final-answers-for-bad-requests.md): Two requests that could never succeed got the wrong answer.
- [flood-drives-out-a-newcomer](flood-drives-out-a-newcomer.md): A flood without a token can delay or drive out a new connection that has one.
- [gateway-needs-a-founder](gateway-needs-a-founder.md): A restarted gateway never opened if no founding member ran.
- [gateways-depose-each-other](gateways-depose-each-other.md): On starved hosts a bank's gateways deposed each other.
- [green-but-cannot-pay](green-but-cannot-pay.md): A gateway that could not pay called itself healthy.
- [headers-fill-heap](headers-fill-heap.md): Waiting requests with many headers ran a gateway out of memory.
- [heights-went-back](heights-went-back.md): A read was below a height that the client had seen.
- [held-bank-seems-stuck](held-bank-seems-stuck.md): A bank that was held to its share of the log seemed stuck, and `up` failed.
- [index-never-opens](index-never-opens.md): One flipped bit kept an index from ever opening.
- [interrupted-backups](interrupted-backups.md): A backup or restore that was cut short could not be run again, or passed for whole.
- [late-first-answer](late-first-answer.md): `replayed: false` came after the other gateway had given the outcome.
- [late-letter-counts-a-twin](late-letter-counts-a-twin.md): A late letter of a spare's former self was counted as a third gateway, for ever.
- [linked-id](linked-id.md): `cancel` said `cancelled` for linked transfers that had paid.
- [long-list-deposes-writer](long-list-deposes-writer.md): A spare that forwarded a long list took over from a healthy writer.
- [malformed-errand](malformed-errand.md): A malformed message between two gateways stopped the process.
- [metrics-of-other-banks](metrics-of-other-banks.md): One bank's token read every bank's metrics.
- [names-stall-banks](names-stall-banks.md): One bank's small requests held up the other banks.
- [new-act-in-an-old-block](new-act-in-an-old-block.md): A liar's act in an old block replayed to another result.
- [new-after-a-lookup](new-after-a-lookup.md): `replayed: false` came after a lookup had given the outcome.
- [own-early-answer-lost](own-early-answer-lost.md): In an outage a gateway could not repeat its own early answer.
- [own-expiry-ignored](own-expiry-ignored.md): A transaction was paid after its own expiry.
- [own-floor-above-the-nodes](own-floor-above-the-nodes.md): An `own_floor` read asked for more than its caller had seen.
- [reads-in-an-outage](reads-in-an-outage.md): What was certified could not be read without a quorum.
- [refused-beside-an-unheard-twin](refused-beside-an-unheard-twin.md): A writer took silence for proof that it was the bank's only gateway.
- [rejection-reason](rejection-reason.md): A resend of a rejected pacs.008 lost its reason, and a new gateway its salt.
- [replayed-came-late](replayed-came-late.md): `replayed: false` came after the caller had the outcome.
- [reports-failover](reports-failover.md): A day's reports never turned to the spare gateway.
- [resends-fill-heap](resends-fill-heap.md): Resends in an outage ran a gateway out of memory.
- [restore-holds-all-banks](restore-holds-all-banks.md): A gateway process answered no bank until all were restored.
- [sdk-spare-never-opens](sdk-spare-never-opens.md): The SDK's `opened()` never completed with the setting `spare`.
- [seeds-refuse-what-is-placed](seeds-refuse-what-is-placed.md): A gateway refused a transfer that was already on the ledger.
- [share-in-standstill](share-in-standstill.md): A bank's share of the log, and much else, waited for ledger time that stood still.
- [share-of-a-starved-thread](share-of-a-starved-thread.md): On starved cores a bank could take all of the socket threads.
- [small-refusals-of-clients](small-refusals-of-clients.md): Five small faults of the clients.
- [spare-misses-open-ids](spare-misses-open-ids.md): A spare called an id unused that its writer was paying.
- [spare-never-filled](spare-never-filled.md): After one failure, no spare log segment was prepared until a restart.
- [spare-not-counted](spare-not-counted.md): The commands left a running spare uncounted.
- [starting-gateway-deposes-the-writer](starting-gateway-deposes-the-writer.md): A gateway that had just started deposed a healthy writer.
- [tls-half-close](tls-half-close.md): A TLS caller that closed its side lost its answers.
- [unheard-twin-shows-outcomes](unheard-twin-shows-outcomes.md): A spare showed outcomes that its writer then called new.
- [unproven-roster](unproven-roster.md): Accounts were named by a roster that nobody had proven.
- [wiped-gateway-waits](wiped-gateway-waits.md): A wiped gateway with no backup and no twin cannot pay until it has rebuilt.
- [woken-writer-calls-it-new](woken-writer-calls-it-new.md): A writer that woke up deposed called an outcome new that a lookup had given.
- [zero-wait](zero-wait.md): A liar's wait of 0 ms cancelled every refill while ledger time stood still.

## The identity of a pacs.008

**Superseded:** [one identity](../one-identity.md) replaced the marks, claims, waivers, spacings and searches that most of these patched.

- [bank-that-joins-pays-again](bank-that-joins-pays-again.md): A pacs.008 is paid again when its debtor's agent moves to a bank that joined later.
- [borrowed-spellings](borrowed-spellings.md): A new bank could take over a spelling that named another.
- [branch-paid-twice-after-upgrade](branch-paid-twice-after-upgrade.md): After the upgrade, a branch's new bank paid again what its head office's bank had paid.
- [cancelled-spacing](cancelled-spacing.md): A cancelled pacs.008 was paid once its spaces were tidied.
- [cancelled-twins-after-move](cancelled-twins-after-move.md): Cancelled twins are paid once their debtor has moved.
- [closed-mark](closed-mark.md): Closing the mark of an unfinished claim left its agent with no bank.
- [closed-tester](closed-tester.md): Closing one empty account stopped every new agent of a bank.
- [copied-note-takes-a-later-directory](copied-note-takes-a-later-directory.md): A spare adds a later directory to its copy of `upgraded`.
- [declined-mark-counts-as-begun](declined-mark-counts-as-begun.md): A bank that had no room for a mark took the agent later, when it was only asked.
- [deleted-history-row-comes-back](deleted-history-row-comes-back.md): A row that was deleted from the agents' history comes back.
- [endless-search](endless-search.md): `searching` did not say that it might never end.
- [every-call-marks-again](every-call-marks-again.md): Each pacs.008 during the marking did all of it again.
- [false-marks](false-marks.md): One bank could stop another's pacs.008 for good, with a few empty accounts.
- [former-bank-upgrades-late](former-bank-upgrades-late.md): A pacs.008 was paid again while its former bank had yet to upgrade.
- [interrupted-claim](interrupted-claim.md): A claim that timed out half way left a moved agent with no bank.
- [joined-bank-does-not-wait](joined-bank-does-not-wait.md): A bank that joins after the upgrade pays a late bank's pacs.008 again.
- [joined-banks-name-not-marked](joined-banks-name-not-marked.md): What a bank that joined had paid under 2.0.0 was paid again.
- [late-bank-marks-a-later-directory](late-bank-marks-a-later-directory.md): A bank that could not write at its upgrade marked a later directory.
- [loser-blocks-the-rightful-bank](loser-blocks-the-rightful-bank.md): A lost claim stopped an agent at its own bank.
- [many-new-agents](many-new-agents.md): A message with thousands of new agents timed out.
- [new-folder-passes-for-upgraded](new-folder-passes-for-upgraded.md): A gateway that was killed at its first start passed for an upgraded one.
- [no-room-for-marks](no-room-for-marks.md): A bank with no room for accounts at its upgrade never marked its agents.
- [old-roster-pays-again](old-roster-pays-again.md): `submit` paid a pacs.008 again if it started while its bank's host restarted.
- [pending-message-after-move](pending-message-after-move.md): A pending pacs.008 is paid again after its debtor moves.
- [reordered-twins-after-move](reordered-twins-after-move.md): After a debtor moves, `submit` pays what the old bank calls a duplicate.
- [reserved-id-speaks-for-the-bank](reserved-id-speaks-for-the-bank.md): A caller can use the id of a claim's victory.
- [respaced-twin](respaced-twin.md): A twin was paid again if its identifier alone gained a space.
- [respaced-twin-of-first-release](respaced-twin-of-first-release.md): A later twin of 1.0.0 was paid again with one more space.
- [row-takes-a-joined-banks-name](row-takes-a-joined-banks-name.md): A gateway started with a row that gave a joined bank's name to another.
- [settled-message-rejected-after-upgrade](settled-message-rejected-after-upgrade.md): A pacs.008 that release 2.0.0 called settled is rejected after the upgrade.
- [shared-bic-pays-again](shared-bic-pays-again.md): A founder paid again what another bank with its BIC had paid.
- [spaces-in-an-identifier](spaces-in-an-identifier.md): A pacs.008 was paid twice if only the spaces in an identifier differed.
- [split-twin-rejected](split-twin-rejected.md): `submit` had a twin rejected because 1.0.0 had paid its like.
- [suspended-bank-has-no-word](suspended-bank-has-no-word.md): After the upgrade a suspended bank did not answer for a pacs.008 that it paid.
- [suspended-gateway-cannot-read-ids](suspended-gateway-cannot-read-ids.md): A bank that was suspended at its upgrade did not answer for what it had paid.
- [tax-year-rejected-in-another-version](tax-year-rejected-in-another-version.md): A paid transaction with a tax year was rejected in another version of the schema.
- [twins-out-of-order](twins-out-of-order.md): `submit` applied twins out of order after a stall.
- [twins-outlast-timeout](twins-outlast-timeout.md): A resend with many sets of twins outlasted its timeout at a spare.
- [uetr-of-version-8](uetr-of-version-8.md): A UETR of version 8 was never paid.
- [uetr-takes-the-registers-ids](uetr-takes-the-registers-ids.md): A customer's UETR could take an id of the register of agents.
- [unlisted-debtor-refused](unlisted-debtor-refused.md): `verify-message` refuses a true payment from a debtor that is not listed.
- [unpaid-twin-said-to-be-paid](unpaid-twin-said-to-be-paid.md): A first twin that no bank paid was rejected as `paid_by_another_bank`.
- [unsealed-twins](unsealed-twins.md): An altered message paid a twin of release 1.0.0 again.
- [upgrade-leaves-paid-message-to-former-bank](upgrade-leaves-paid-message-to-former-bank.md): After the upgrade from 2.0.0, a paid pacs.008 is left to a bank that never paid it.
- [upgraded-former-bank-has-no-word](upgraded-former-bank-has-no-word.md): No bank answered for an agent that moved before its first payment since the upgrade.
- [waiver-drops-true-marks](waiver-drops-true-marks.md): Disregarding one false mark had another agent's pacs.008 paid twice.
- [waiver-not-logged](waiver-not-logged.md): The id of a waiver could be missing from the log.

## Files that people bring

- [agents-above-the-header](agents-above-the-header.md): A directory's agents above its header were dropped.
- [case-number-read-as-a-row](case-number-read-as-a-row.md): A note of two lines was refused as joined rows.
- [cut-account](cut-account.md): A CSV that was cut inside its last account paid another one.
- [cut-terms](cut-terms.md): A CSV that was cut in its last deadline, reference or link was paid.
- [decimal-comma-as-reference](decimal-comma-as-reference.md): An unquoted `1,25` in every row was read as 1.00 with the reference 25.
- [decimal-comma-before-three-digits](decimal-comma-before-three-digits.md): With three decimals, `75.000` paid 75 beside `0,250`.
- [directory-index](directory-index.md): A damaged directory index paid the account that a change had replaced.
- [directory-read-unasked](directory-read-unasked.md): A start could read the directory again after a reload.
- [directory-title-refused](directory-title-refused.md): A directory with the title `BIC,IBAN,Directory` was refused.
- [expiry-with-no-offset](expiry-with-no-offset.md): An expiry years ahead was rejected for having no offset.
- [guessed-amounts](guessed-amounts.md): `submit` paid a cut amount, and guessed at one with three decimals.
- [letter-case-of-banks](letter-case-of-banks.md): `b01-1` named an account, and `alder-1` did not.
- [millions-read-as-thousands](millions-read-as-thousands.md): `1'500.000` was paid as 1,500.
- [mistyped-bank-name](mistyped-bank-name.md): A mistyped `bank:` sent the caller to a former bank that never was.
- [note-read-as-deadline](note-read-as-deadline.md): The end of a note was read as a deadline.
- [ordinary-files](ordinary-files.md): Ordinary files were refused, and one was misreported.
- [schema-versions](schema-versions.md): A paid pacs.008 was rejected in another version of the schema.
- [shift-before-a-quoted-amount](shift-before-a-quoted-amount.md): A shifted row was paid if its true amount was quoted or spaced.
- [shifted-row](shifted-row.md): A comma in a note moved another number into the amount's column.
- [split-amounts](split-amounts.md): An unquoted `1,250.00` was paid as 1.00, and other misread rows.
- [stray-quotes-join-rows](stray-quotes-join-rows.md): Two stray quotation marks joined rows.
- [title-taken-for-data](title-taken-for-data.md): A title above a header was taken for data.

## Keys and commands

- [accept-not-repeatable](accept-not-repeatable.md): An interrupted `genesis accept` could not be run again.
- [add-node-old-key](add-node-old-key.md): `propose add-node` put a key that was rotated away back in force.
- [add-node-step-fails](add-node-step-fails.md): The upgrade's step to propose an `add-node` again failed.
- [another-banks-cancel](another-banks-cancel.md): `submit` reports a rejection on the word of another bank's cancel.
- [both-gateway-keys-out-of-force](both-gateway-keys-out-of-force.md): With both its payment and its gateway key out of force, a bank's rotation failed.
- [cancel-half-runs-another-bank](cancel-half-runs-another-bank.md): A cancel at one bank cut an `account` command short at the others.
- [commands-ignore-genesis-setting](commands-ignore-genesis-setting.md): `submit` paid by another directory than the gateway.
- [commands-miss-tls](commands-miss-tls.md): Commands lost a process that was given TLS.
- [commands-not-repeatable](commands-not-repeatable.md): Interrupted rotations and moves could not be run again.
- [commands-outlast-timeout](commands-outlast-timeout.md): Commands outlasted `--timeout` at a frozen gateway.
- [commands-stay-at-a-cut-off-gateway](commands-stay-at-a-cut-off-gateway.md): `submit` and `account` stayed at a cut-off gateway while the spare was well.
- [cut-off-misjudged](cut-off-misjudged.md): `rotate-node-key` and `move` misjudged whether the node was cut off.
- [dry-run-false-conflict](dry-run-false-conflict.md): `submit --dry-run` calls a pacs.008 a conflict that the run pays.
- [dry-run-of-an-open-group](dry-run-of-an-open-group.md): `submit --dry-run` crashed on a file whose last row is linked.
- [dry-run-repeats](dry-run-repeats.md): A dry run called a repeated row valid.
- [export-hangs](export-hangs.md): `export` waited for ever on a node that froze in the middle of it.
- [export-over-gaps](export-over-gaps.md): `export transfers` passed over missing blocks.
- [half-written-files](half-written-files.md): A new file could be left empty under its final name.
- [layout-hangs](layout-hangs.md): Virtual threads that waited for a class took every carrier.
- [lost-node-key](lost-node-key.md): A lost identity key could not be replaced.
- [lost-output](lost-output.md): `feed --follow` dropped credits when its output failed.
- [move-back](move-back.md): `bank move` back from an unreachable address exited 0 and did nothing.
- [move-own-interface](move-own-interface.md): `bank move` left a node on its old port.
- [node-key-in-a-stall](node-key-in-a-stall.md): `rotate-node-key` in a short stall stopped the ledger.
- [node-key-missing](node-key-missing.md): A crash inside `rotate-node-key` left a node with no key file.
- [port-of-a-stopped-node](port-of-a-stopped-node.md): `bank move` and `add-spare` gave away the port of a stopped node.
- [preloaded-provider](preloaded-provider.md): The SDK could not sign if its host had loaded the Corretto provider first.
- [proposal-hid-keys](proposal-hid-keys.md): A proposal could hide another bank's payment key.
- [remove-node-on-a-stale-word](remove-node-on-a-stale-word.md): `bank remove-node` believed a node that was behind, and failed on a folder's only node.
- [removed-node-in-layout](removed-node-in-layout.md): A removed node broke `up` and the restart ceremony.
- [renewed-certificate](renewed-certificate.md): Commands lost a running process once its certificate was renewed.
- [rerun-leaves-node-down](rerun-leaves-node-down.md): A second run of `rotate-node-key` or `move` left the node stopped.
- [revoked-next-key](revoked-next-key.md): A rotation put a revoked key back in force.
- [revoked-node-key](revoked-node-key.md): A revoked node key could read from a starting node.
- [rotation-after-restore](rotation-after-restore.md): A restore followed by `rotate-node-key` costs an archive its stored segments.
- [rotation-revokes-copy](rotation-revokes-copy.md): `rotate-key` revoked the key that a gateway still used.
- [rotation-trusts-settings](rotation-trusts-settings.md): `bank rotate-key` revokes the key that a running gateway uses.
- [stale-absence](stale-absence.md): A command took a stale "no such account" as final.
- [suspended-bank-stolen-key](suspended-bank-stolen-key.md): A suspended bank's stolen key could not be revoked.
- [unit-used-up-its-starts](unit-used-up-its-starts.md): A command could not start a unit that had used up its starts.
- [up-returns-early](up-returns-early.md): `up` returned while banks were still opening, if one bank of their process was suspended.
- [verify-message](verify-message.md): `verify-message` passed a payment to another account.

## Tests and drills

- [eased-fault-tests](eased-fault-tests.md): Fault tests that had been eased.
- [maintenance-times-itself](maintenance-times-itself.md): The maintenance drill timed its own queue.
- [overload-seed-drains-late](overload-seed-drains-late.md): An overload's backlog drained a second too late.
- [rollback-plot-fences-its-liars](rollback-plot-fences-its-liars.md): The simulator's rollback fenced its own liars.
- [seeds-miss-the-second-certificate](seeds-miss-the-second-certificate.md): Some seeds of `forks` never reached their second certificate.
- [set-ups-left-to-chance](set-ups-left-to-chance.md): Two tests left their set-ups to chance.
- [simulated-start](simulated-start.md): A simulated node heard messages before its start had returned.
- [test-depends-on-a-logger](test-depends-on-a-logger.md): A test failed after a command had run in its JVM.

## Found by the checks of 4.0.0

- [ceremony-with-no-stored-block](ceremony-with-no-stored-block.md): A ledger could not be restarted in its first moments.
- [deposed-writer-says-unknown](deposed-writer-says-unknown.md): A deposed writer called a paid transfer unknown.
- [needless-silence](needless-silence.md): Two offers that end in `AB05` needlessly.
- [rival-behind-a-revoked-opening](rival-behind-a-revoked-opening.md): A bank could not pay after a change of keys during a takeover.
- [stale-snapshot-offers](stale-snapshot-offers.md): A new node asked only for snapshots that had gone.
- [twin-answered-by-another](twin-answered-by-another.md): One twin's payment answered for another.
- [unsaved-messages](unsaved-messages.md): A message that no disk had was acknowledged.

## Found in 4.0.0, and in the fixes of 5.0.0

- [abandoned-messages](abandoned-messages.md): Abandoning a branch dropped waiting messages.
- [absent-node-meets-a-reused-epoch](absent-node-meets-a-reused-epoch.md): An absent node never followed a restart, and named honest members in an alarm.
- [acceptance-outruns-the-feed](acceptance-outruns-the-feed.md): An offer was accepted just after its payment had been credited unasked.
- [acknowledged-credit-again](acknowledged-credit-again.md): An acknowledged `ACSC` came again.
- [alike-keys](alike-keys.md): One participant stopped all payments with keys of one hash code.
- [any-bank-read-all-transfers](any-bank-read-all-transfers.md): Any participant could read every bank's transfers.
- [audit-of-a-voided-branch](audit-of-a-voided-branch.md): `audit` called a voided branch sound.
- [audit-passes-doctored-outcomes](audit-passes-doctored-outcomes.md): `audit` and `node restore` accepted a history with doctored outcomes.
- [backup-with-a-gap-unproved](backup-with-a-gap-unproved.md): `check-backup` and `restore` accepted made-up blocks below a gap.
- [bad-sector-stops-a-node](bad-sector-stops-a-node.md): One unreadable sector among old blocks stopped a node at every start.
- [bad-sector-stops-backups](bad-sector-stops-backups.md): After a bad sector was repaired, its node could not be backed up.
- [bytes-of-another-bank](bytes-of-another-bank.md): The SDK's bulk form debited an account that nobody had named.
- [cent-ends-a-payment](cent-ends-a-payment.md): A third bank's cent had a payment rejected.
- [cent-hid-a-credit](cent-hid-a-credit.md): A third bank's cent hid a credit.
- [ceremony-overlooks-a-shrink](ceremony-overlooks-a-shrink.md): After a shrink, a ceremony left two committees certifying.
- [ceremony-seats-one-bank](ceremony-seats-one-bank.md): A ceremony seated a committee of one without a word.
- [checks-that-could-not-fail](checks-that-could-not-fail.md): Drills and checks that could not fail.
- [clock-deleted-messages](clock-deleted-messages.md): A clock that jumped deleted waiting messages.
- [commands-in-a-renewal](commands-in-a-renewal.md): With `client_ca`, commands failed halfway through a renewal.
- [commands-try-one-address](commands-try-one-address.md): Commands tried only a name's first address.
- [copied-index](copied-index.md): An index that was copied onto another paid the bank's history again.
- [copies-across-the-cut-over](copies-across-the-cut-over.md): Four kinds of copy repeated a payment of 3.0.0.
- [copy-accepted-before-its-original](copy-accepted-before-its-original.md): An original that awaited its verdict paid beside its copy.
- [copy-gains-a-bic](copy-gains-a-bic.md): A copy that gave its agent a first identifier paid again.
- [copy-hidden-by-its-neighbour](copy-hidden-by-its-neighbour.md): A copy in a bulk paid again beside a neighbour.
- [copy-in-a-crowd](copy-in-a-crowd.md): A copy paid again beside a like neighbour, and an old command's neighbour was rejected.
- [copies-race-to-an-old-writer](copies-race-to-an-old-writer.md): Copies that raced through an upgraded spare both paid at a writer of 4.0.0.
- [crowd-out-of-order](crowd-out-of-order.md): A file's like transactions were paid out of their order.
- [longest-seal](longest-seal.md): A pacs.008 with the longest seal got 500, with its whole bulk.
- [copy-loses-its-uetr](copy-loses-its-uetr.md): A copy that had lost its UETR paid again.
- [copy-of-a-retry](copy-of-a-retry.md): Before the switch, a copy of a retry paid again.
- [copy-of-an-earlier-release](copy-of-an-earlier-release.md): A copy of what 4.0.0 paid was paid again once it had lost an identifier.
- [copy-trades-its-agents-identifier](copy-trades-its-agents-identifier.md): A copy paid again if it gave a member id for a BIC.
- [credit-that-the-feed-lacked](credit-that-the-feed-lacked.md): A benchmark saw a credit that the feed lacked, and left early answers unconfirmed.
- [cut-from-the-standbys](cut-from-the-standbys.md): A bank that reached no standby got no messages.
- [cut-index](cut-index.md): An index whose list of files was cut paid ids twice.
- [damage-ignores-backup](damage-ignores-backup.md): A damaged index was rebuilt from the whole chain, beside a sound backup.
- [damaged-evidence](damaged-evidence.md): One flipped bit in a gateway's evidence kept its bank closed.
- [damaged-handovers-stop-a-ceremony](damaged-handovers-stop-a-ceremony.md): A bad sector among the handovers made `restart sign` fail or hang.
- [damaged-list-backed-up](damaged-list-backed-up.md): A damaged `MANIFEST` was backed up.
- [damaged-message-sent](damaged-message-sent.md): A recall that was damaged on disk was sent.
- [delivered-to-nobody](delivered-to-nobody.md): A recall was `delivered` to a closed connection.
- [documents-that-swell](documents-that-swell.md): A small document ended or stalled a gateway process.
- [drafted-return-breaks-the-schema](drafted-return-breaks-the-schema.md): A drafted return broke its schema.
- [duplicate-after-the-weekend](duplicate-after-the-weekend.md): A flagged duplicate paid again two to five days after the cut-over.
- [duties-wait-for-the-slowest-bank](duties-wait-for-the-slowest-bank.md): No planned stop while one bank of a process was being restored.
- [ended-offers-outside-the-budget](ended-offers-outside-the-budget.md): Ended offers and their outcomes were outside the heap's budget.
- [equally-slow-disks](equally-slow-disks.md): With equally slow disks, members were swapped out in turn.
- [expired-client-authority](expired-client-authority.md): An expired `client_ca` still vouched for callers.
- [expired-id-pays](expired-id-pays.md): An id that had been called expired was paid.
- [export-gives-up-early](export-gives-up-early.md): An export gave up after half a second.
- [fast-clock-vouches](fast-clock-vouches.md): A participant's fast clock let its cancelled report vouch for it.
- [feed-at-an-early-height](feed-at-an-early-height.md): With no quorum, the feed could not be read at an early answer's height.
- [feed-index-lost](feed-index-lost.md): A reader of the feed could be sent back to the start of its height.
- [files-weigh-more-than-charged](files-weigh-more-than-charged.md): A large pacs.008 took far more memory than it was charged.
- [filler-outlives-its-log](filler-outlives-its-log.md): The filler of a closed signing record could zero the next one's votes.
- [filters-beyond-their-allowance](filters-beyond-their-allowance.md): Many banks' id filters could outgrow the machine.
- [final-on-one-disk](final-on-one-disk.md): A return was final while one disk had its message.
- [first-report-in-a-second-ceremony](first-report-in-a-second-ceremony.md): A second ceremony got a bank's report for the first.
- [flooded-inbox](flooded-inbox.md): One bank's offers kept all others out of an inbox.
- [folder-left-behind-reports](folder-left-behind-reports.md): A ceremony took the folder that a node had left behind for that node.
- [foreign-and-dropped-tables](foreign-and-dropped-tables.md): A statement lacked a day's entries, and a hold was never placed.
- [four-banks-fill-the-room](four-banks-fill-the-room.md): Four banks could shut a fifth out of payments by message.
- [gaps-in-the-hold-on-floods](gaps-in-the-hold-on-floods.md): The hold on a flooding bank had three gaps.
- [garbage-slows-neighbours](garbage-slows-neighbours.md): One bank's invalid arrays or waiting headers could triple another's p99.
- [half-an-answer](half-an-answer.md): A caller that had closed its side got half an answer.
- [hand-over-to-a-useless-standby](hand-over-to-a-useless-standby.md): A hand-over took away a vote that the quorum needed.
- [hold-under-an-offered-id](hold-under-an-offered-id.md): A posted hold could not be returned if an offer had had its id.
- [hold-unreadable-in-an-outage](hold-unreadable-in-an-outage.md): An open hold could not be looked up while its posting was stuck.
- [horizon-hides-a-cut](horizon-hides-a-cut.md): With a horizon, a cut index was never noticed.
- [hung-merges-stop-neighbours](hung-merges-stop-neighbours.md): One bank's hung merges could stop the other banks' indexes.
- [inbox-command-loses-a-file](inbox-command-loses-a-file.md): `message inbox` could lose a message that it had acknowledged.
- [killed-move-leaves-its-node-down](killed-move-leaves-its-node-down.md): A `bank move` that was killed in its restart could not be run again.
- [killed-report-leaves-letters-aside](killed-report-leaves-letters-aside.md): A killed `restart report --abandon-branch` could leave waiting messages aside.
- [largest-request-leaves-no-names](largest-request-leaves-no-names.md): The largest request left no names for its copies.
- [late-offer-rejected-by-payee](late-offer-rejected-by-payee.md): A late offer was said to be rejected by its payee.
- [late-receipts-never-open](late-receipts-never-open.md): A gateway that heard the members late never opened.
- [late-short-seal-not-compared](late-short-seal-not-compared.md): A status request with another `TxId` got `ACSC` just after the switch.
- [later-bank-misnamed](later-bank-misnamed.md): A statement called a bank `bank 5`.
- [liar-congests-for-long](liar-congests-for-long.md): A liar's own bank could buy it 2 s for a block.
- [liar-leads-twice](liar-leads-twice.md): With a dark site, one liar could hold a transfer for over a second.
- [live-return-cancelled](live-return-cancelled.md): A live return was cancelled with `DS02`.
- [long-page-starves-an-offer](long-page-starves-an-offer.md): On a slow machine, one bank's bulks kept another's offers from being paid.
- [lookup-refused-after-a-start](lookup-refused-after-a-start.md): A paid id's lookup got 503 after a start in an outage.
- [loopback-is-no-disk](loopback-is-no-disk.md): Two copies on one disk made a message final.
- [loose-day-in-one-order](loose-day-in-one-order.md): A redated duplicate that overtook its original paid beside it.
- [lowered-quota-stops-others](lowered-quota-stops-others.md): Lowering one bank's quota stopped all others from opening accounts.
- [lowered-share-reaches-back](lowered-share-reaches-back.md): A lowered share of the log held a bank for a burst of long ago.
- [many-files-at-once](many-files-at-once.md): Many banks' files at once ended a shared gateway process.
- [messages-after-a-full-disk](messages-after-a-full-disk.md): After a full disk, waiting messages were no longer sent.
- [messages-fall-behind](messages-fall-behind.md): Messages fell behind for good.
- [messages-passed-with-no-cause](messages-passed-with-no-cause.md): The checks let messages fail with no cause.
- [messages-stay-at-a-cut-off-gateway](messages-stay-at-a-cut-off-gateway.md): Clients sent their messages to a cut-off gateway for good.
- [missed-restart-note](missed-restart-note.md): The note of a missed restart covered one key too few, and stayed too long.
- [misspelt-link](misspelt-link.md): A misspelt link paid half of its group.
- [names-stall-a-gateway](names-stall-a-gateway.md): Looking up names stalled a gateway that was short of cores.
- [neighbours-letters](neighbours-letters.md): Messages of one bank harmed its neighbours in a process.
- [newcomer-closed-unread](newcomer-closed-unread.md): New connections were reset with their whole request unread.
- [no-certificate-in-sight](no-certificate-in-sight.md): A node that was killed while it caught up could seem to hold no certificate.
- [no-offers-after-a-ceremony](no-offers-after-a-ceremony.md): After a ceremony a bank could not be paid by message.
- [node-finishes-its-change](node-finishes-its-change.md): A killed `rotate-node-key` or `bank move` left its node cut off.
- [offer-held-by-a-payment-elsewhere](offer-held-by-a-payment-elsewhere.md): An offer was held by an earlier release's payment to another bank.
- [offers-ran-out-before-any-was-refused](offers-ran-out-before-any-was-refused.md): In an overload, offers ran out before any was refused.
- [offers-under-one-id](offers-under-one-id.md): Offers under one id held up another bank's messages.
- [old-rate-blocks-swaps](old-rate-blocks-swaps.md): After `silence_millis` was lowered, dead members kept their seats.
- [one-denial-ends-the-inbox](one-denial-ends-the-inbox.md): One gateway's 401 ended the reading of an inbox.
- [one-word-ends-views](one-word-ends-views.md): Fewer than f+1 members ended view after view.
- [operating-call-refused](operating-call-refused.md): An operating call got 429 when its bank's memory or connections were full.
- [original-id-unchecked](original-id-unchecked.md): A return's `original_id` was only its sender's word.
- [other-statement-under-its-id](other-statement-under-its-id.md): A ceremony changed a statement under the same ids.
- [owed-credits-at-a-restart](owed-credits-at-a-restart.md): A restart dropped the credits that an inbox had owed for ten minutes.
- [own-floor-below-own-answer](own-floor-below-own-answer.md): An `own_floor` read fell below the same gateway's answer.
- [paid-and-never-told](paid-and-never-told.md): A return was paid, and its message never sent.
- [participant-approves](participant-approves.md): A participant's `approve` seemed to work.
- [participants-fill-the-room-for-acts](participants-fill-the-room-for-acts.md): Some participants could keep the others from changing their keys.
- [passing-read-errors-lose-blocks](passing-read-errors-lose-blocks.md): Seconds of failing reads made every node delete certified blocks.
- [paused-watcher-misses-a-restart](paused-watcher-misses-a-restart.md): A watcher that was paused during a ceremony never followed it.
- [payee-cannot-prove-outcome](payee-cannot-prove-outcome.md): A payee could not prove an outcome whose id went elsewhere.
- [pending-transfers-shed](pending-transfers-shed.md): An overloaded gateway dropped transfers that it had called `pending`.
- [piece-removed-under-a-backup](piece-removed-under-a-backup.md): A backup lost a piece to its twin's tidying.
- [placeholder-changes-the-id](placeholder-changes-the-id.md): Adding or dropping `NOTPROVIDED` paid again.
- [placeholder-hides-a-payment](placeholder-hides-a-payment.md): `NOTPROVIDED` as `OrgnlMsgId` got true returns rejected.
- [plain-reference-reads-as-a-seal](plain-reference-reads-as-a-seal.md): A plain transfer showed in the inbox as an accepted payment.
- [proof-of-consent-forged](proof-of-consent-forged.md): A payer could forge the proof that a bank accepted a pacs.008.
- [proof-omits-lapse-and-payer](proof-omits-lapse-and-payer.md): A proof did not say that its acceptance had ended, or that its message was another bank's.
- [proof-silent-on-additions](proof-silent-on-additions.md): A proof was silent on what had been added to its message.
- [read-outlives-its-gateway](read-outlives-its-gateway.md): An SDK read never ended if its gateway was closed.
- [readmission-ends-suspension](readmission-ends-suspension.md): Readmitting a bank ended its suspension.
- [reads-beyond-a-quorums-reach](reads-beyond-a-quorums-reach.md): A gateway that reached no quorum could pay but not read.
- [redirected-recall](redirected-recall.md): A recall was `delivered` to a bank that never got it.
- [ref-of-128-bits](ref-of-128-bits.md): A payer could fit two offers to one verdict with 2^64 work.
- [refusal-comes-late](refusal-comes-late.md): A gateway can refuse later than 2 s into an outage.
- [refused-by-an-old-register](refused-by-an-old-register.md): A restarted gateway rejected sound offers with `DNOR`.
- [reinstated-bank-called-suspended](reinstated-bank-called-suspended.md): An offer to a reinstated bank was rejected for its suspension.
- [rejected-return-has-no-proof](rejected-return-has-no-proof.md): The proof of a rejected return did not verify.
- [repair-keeps-the-spare-out](repair-keeps-the-spare-out.md): A bank paid nothing while its writer's index was repaired.
- [report-loses-verdicts](report-loses-verdicts.md): `message send --report` lost the payees' signed verdicts.
- [report-misdates-opening-balance](report-misdates-opening-balance.md): A camt.052 dated its opening balance by UTC.
- [report-stays-at-a-cut-off-gateway](report-stays-at-a-cut-off-gateway.md): TypeScript's reports never left a gateway that was cut off.
- [reports-on-a-bad-disk](reports-on-a-bad-disk.md): A report got 500 on a full disk, and no answer on a hung one.
- [reports-refuse-each-other](reports-refuse-each-other.md): `day positions` was refused for memory at an idle gateway.
- [resend-pays-a-stranger](resend-pays-a-stranger.md): A resend paid a stranger at another bank.
- [resends-fill-the-heap](resends-fill-the-heap.md): Resends of a pending bulk ended the gateway process.
- [resize-stops-the-ledger](resize-stops-the-ledger.md): A change of size stopped a ledger that was working.
- [respaced-copy-of-an-old-payment](respaced-copy-of-an-old-payment.md): What 2.0.0 paid with surplus spaces paid again once tidied.
- [restamped-offer](restamped-offer.md): A restamped offer kept the old deadline.
- [retired-device-blocks-a-report](retired-device-blocks-a-report.md): A bank that had destroyed its old governance key could not report.
- [return-after-a-directory-change](return-after-a-directory-change.md): A true return was rejected after a change of the directory.
- [return-gains-its-name](return-gains-its-name.md): A return that gained or lost its `RtrId` paid again.
- [return-names-another-recipient](return-names-another-recipient.md): A return that named another recipient was paid.
- [return-names-two-payments](return-names-two-payments.md): A return that named two payments paid one of them back.
- [return-paid-after-its-call](return-paid-after-its-call.md): A return that is paid after a long outage sends no message.
- [return-quotes-another-payment](return-quotes-another-payment.md): A return was paid though not all that it quoted was its payment's.
- [revoked-key-comes-back](revoked-key-comes-back.md): A revoked key came back into force.
- [rival-offer-holds-an-acceptance](rival-offer-holds-an-acceptance.md): Another bank's offer held an accepted one back until it ran out.
- [roll-call-shuts-out-a-new-key](roll-call-shuts-out-a-new-key.md): Beside release 4.0.0, an open order of size kept a node from a new key.
- [roster-questions](roster-questions.md): One participant's questions for the roster held up every payment.
- [sdk-flood-not-held](sdk-flood-not-held.md): A flood through the SDK was not slowed for its neighbours.
- [seal-of-144-bits](seal-of-144-bits.md): A payer could make two messages for one seal with 2^72 work.
- [short-seal-after-the-switch](short-seal-after-the-switch.md): A payment with a short seal was lost to its payee after the switch.
- [shortened-hold](shortened-hold.md): A hold's lookup gave an expiry that it no longer had.
- [silent-participant-voided](silent-participant-voided.md): A ceremony could void a silent participant's certificate unasked.
- [slow-bank-refuses-a-neighbours-file](slow-bank-refuses-a-neighbours-file.md): One bank's slow disk had its neighbour's file refused.
- [slow-swap-stops-the-ledger](slow-swap-stops-the-ledger.md): A swap for slowness or crowding could stop a working ledger.
- [spare-drops-rivals](spare-drops-rivals.md): Copies that raced through a spare both paid before version 3.
- [spare-floor-unconfirmed](spare-floor-unconfirmed.md): A spare on a new disk read below its last life's answers.
- [spare-without-client-ca](spare-without-client-ca.md): `add-spare` made a spare that could not start.
- [stale-pin-per-file](stale-pin-per-file.md): A stale PIN was tried once for each file that held it.
- [stalled-gateway-takes-verdicts](stalled-gateway-takes-verdicts.md): A gateway whose disk hung took verdicts that it could not send.
- [stamp-zone-misdescribed](stamp-zone-misdescribed.md): The manual said that `stamp_zone` matters only at an upgrade.
- [stand-in-overtaken](stand-in-overtaken.md): A returning volume was offered a record that lacked its key's last votes.
- [status-by-uetr-denies-a-copy](status-by-uetr-denies-a-copy.md): A pacs.028 with a UETR denied a copy that had paid without it.
- [status-denies-a-copy](status-denies-a-copy.md): A pacs.028 said `RJCT` although a copy with a UETR paid.
- [status-of-a-recall](status-of-a-recall.md): A recall was said to be settled.
- [status-of-an-announcement](status-of-an-announcement.md): A rejected announcement got its cover's status.
- [status-of-the-wrong-leg](status-of-the-wrong-leg.md): A pacs.028 gave another leg's status.
- [status-request-fails](status-request-fails.md): A pacs.028 failed with 500.
- [stop-resets-a-caller](stop-resets-a-caller.md): A planned stop reset callers that connected as the port closed.
- [suspended-bank-pays-by-hold](suspended-bank-pays-by-hold.md): A suspended bank paid through its open holds.
- [suspended-governor-forces-the-void-option](suspended-governor-forces-the-void-option.md): With a suspended governor, every plan needed `--void-lost-blocks`.
- [takeover-before-opening](takeover-before-opening.md): A takeover was dropped while its bank was opening.
- [takeover-dropped](takeover-dropped.md): A takeover that got 503 did not go on.
- [takeover-forgets-early-answers](takeover-forgets-early-answers.md): A writer that got `takeover` in an outage could not repeat an early answer.
- [test-read-a-stale-count](test-read-a-stale-count.md): A test compared a count that was a moment old.
- [tests-that-race](tests-that-race.md): Tests that could fail now and then.
- [third-bank-hides-a-payment](third-bank-hides-a-payment.md): A third bank had a true return rejected.
- [ticket-after-failover](ticket-after-failover.md): A ticket stayed 202 after the payer's failover.
- [ticket-took-anothers-outcome](ticket-took-anothers-outcome.md): A ticket got a reason that was not its own.
- [two-days-with-one-date](two-days-with-one-date.md): Two business days had one date.
- [two-disks-were-one](two-disks-were-one.md): Two banks of one process counted its disk twice.
- [typescript-message-outlasts-its-timeout](typescript-message-outlasts-its-timeout.md): TypeScript's `messages.send` threw seconds after its timeout.
- [typescript-refuses-a-paid-id](typescript-refuses-a-paid-id.md): The TypeScript client said `refused` of a transfer that it had paid.
- [unacknowledged-messages-deleted](unacknowledged-messages-deleted.md): Messages that nobody acknowledged were deleted.
- [unhandled-message-hidden](unhandled-message-hidden.md): `message send` succeeded and left a return unsent.
- [unpaid-return-reported-paid](unpaid-return-reported-paid.md): A pacs.028 gave an unpaid return another's `ACSC`.
- [unpaid-work-for-a-gateway](unpaid-work-for-a-gateway.md): A gateway could cause three kinds of work without being charged.
- [unread-stamp-escapes-the-deadline](unread-stamp-escapes-the-deadline.md): A stamp that could not be read had no deadline.
- [unreadable-letter](unreadable-letter.md): One short letter ended another bank's exchange.
- [verdict-lands-on-another-offer](verdict-lands-on-another-offer.md): A late verdict accepted another bank's offer.
- [verdicts-account-dropped](verdicts-account-dropped.md): An acceptance that named an account was paid to another.
- [views-end-with-no-fault](views-end-with-no-fault.md): Views ended on real machines with no injected fault.
- [voided-certificate-blocks-a-ceremony](voided-certificate-blocks-a-ceremony.md): A certificate that one ceremony had voided stopped the next.
- [voided-certificate-stays-newest](voided-certificate-stays-newest.md): A gateway kept a voided certificate as its newest.
- [voided-credits-in-the-inbox](voided-credits-in-the-inbox.md): The inbox outlived the blocks that a ceremony voided.
- [voided-roster-stays-pinned](voided-roster-stays-pinned.md): A node went on admitting peers by a voided roster.
- [voided-votes-outlive-a-ceremony](voided-votes-outlive-a-ceremony.md): A key that had voted in voided epochs convicted its honest node, or stopped the ledger.
- [withheld-votes-start-a-storm](withheld-votes-start-a-storm.md): A liar that sent only some of its votes started a storm of view changes.
- [work-runs-out-of-time-together](work-runs-out-of-time-together.md): Many banks' files, arrays or reports all ran out of time together.
- [young-ledger-replays-everything](young-ledger-replays-everything.md): A large young ledger restarted from its genesis.

## Found in 5.0.0, and in the fixes of 6.0.0

- [bank-starved-on-a-shared-thread](bank-starved-on-a-shared-thread.md): After a blackout, a bank fell seconds behind on its gateway's shared thread.
- [clock-step-ends-messages](clock-step-ends-messages.md): A step of ledger time deleted waiting messages.
- [clock-step](clock-step.md): Three seconds of fast clocks stopped payments by message for as long as the jump.
- [copies-that-look-new](copies-that-look-new.md): Two kinds of copy of what 4.0.0 paid were paid again.
- [copy-ends-as-too-late](copy-ends-as-too-late.md): A copy of a paid payment ends as too late.
- [copy-with-no-date](copy-with-no-date.md): A copy of what 5.0.0 paid was paid again once it had lost its date.
- [corrected-statement-keeps-its-id](corrected-statement-keeps-its-id.md): A statement with another date kept its ids.
- [credit-after-a-lost-page](credit-after-a-lost-page.md): After a lost page, a return's credit came before its message.
- [credit-forgotten-at-a-restart](credit-forgotten-at-a-restart.md): A restart made the payee's gateway forget credits for good.
- [credit-to-another-account](credit-to-another-account.md): The cursor said `credit` for an account that nobody had accepted.
- [cursor-closed-gaps-early](cursor-closed-gaps-early.md): The cursor passed over rejections well within its limit.
- [cut-stream-looks-whole](cut-stream-looks-whole.md): A streamed answer that was cut off could look whole.
- [discard-during-a-restore](discard-during-a-restore.md): A paid message was lost while its backup was sound.
- [due-later](due-later.md): A payment that was due later could never pay.
- [empty-date-hides-the-headers](empty-date-hides-the-headers.md): An empty date hides the header's, and a copy pays again.
- [faults-that-destroyed-sound-files](faults-that-destroyed-sound-files.md): A fault of a gateway's disk destroyed what was sound.
- [feigned-distance](feigned-distance.md): One liar could take away the excuse of a burst.
- [files-that-an-opening-deleted](files-that-an-opening-deleted.md): An opening could delete the only copy of a message.
- [first-connection-not-counted](first-connection-not-counted.md): A server did not count a connection that came as it started.
- [full-disk-lost-texts](full-disk-lost-texts.md): A full disk left paid credits with no message.
- [gateway-forgets-a-vote](gateway-forgets-a-vote.md): A gateway that alone had seen a false vote forgot it at a restart.
- [guessed-sandbox](guessed-sandbox.md): A gateway guessed that it was in a sandbox, and took a tmpfs for a disk.
- [indexes-hold-their-filters](indexes-hold-their-filters.md): A gateway's memory grew with its indexes of credits and holds.
- [inherited-blocks-hurry-the-window](inherited-blocks-hurry-the-window.md): A view inherited blocks that no honest member had backed, and they emptied the window.
- [interrupted-by-a-freed-filter](interrupted-by-a-freed-filter.md): A reader was left interrupted when its filter was freed.
- [late-on-a-slow-ledger](late-on-a-slow-ledger.md): A late message was paid while ledger time was behind.
- [liar-passes-a-seat-back-and-forth](liar-passes-a-seat-back-and-forth.md): One liar could pass a seat back and forth between two nodes that limp.
- [locked-bucket-takes-no-upload](locked-bucket-takes-no-upload.md): A bucket with Object Lock refused every upload.
- [long-wait-in-an-upgrade](long-wait-in-an-upgrade.md): A bank once waited 14.7 s in a rolling upgrade.
- [marks-that-hid-credits](marks-that-hid-credits.md): A missing or foreign mark hid unacknowledged credits.
- [message-begins-a-new-life](message-begins-a-new-life.md): A message that came again as its receiver started was kept for seven more days.
- [misquoted-type](misquoted-type.md): A return was paid though it misquoted its payment's type.
- [moved-close](moved-close.md): A date was due by the schedule, and not by the day that was open.
- [objections-that-were-not-read](objections-that-were-not-read.md): A payment was made though its report objected.
- [old-credit-shrinks-a-gap](old-credit-shrinks-a-gap.md): One old credit made an inbox forget newer ones.
- [old-key-gone-before-its-last-commit](old-key-gone-before-its-last-commit.md): A member destroyed its old key before the block that replaced it was certified.
- [old-message-is-never-delivered](old-message-is-never-delivered.md): A resent return or pacs.009 never arrived once its credit was forgotten.
- [outcome-before-its-message](outcome-before-its-message.md): The inbox gave outcomes of what the bank had not seen.
- [overloads-that-were-none](overloads-that-were-none.md): Three things that the one rule took for an overload.
- [own-floor-looks-fresh](own-floor-looks-fresh.md): An `own_floor` read looked fresh, and was not.
- [own-return-as-a-plain-debit](own-return-as-a-plain-debit.md): A camt.054 gave a bank's own return as a plain debit.
- [page-showed-other-text](page-showed-other-text.md): The bank's page showed other text than was sent.
- [participant-gets-opening-balances](participant-gets-opening-balances.md): A participant was given every bank's opening balances.
- [parties-left-in-a-backup](parties-left-in-a-backup.md): Offers' parties stayed in a backup until it was deleted.
- [queued-copy-refunded](queued-copy-refunded.md): A queued copy of a paid payment ended with the advice to refund it.
- [queued-count-voided](queued-count-voided.md): A ceremony let a queued payment pass its token's sum for the day.
- [queued-from-no-account](queued-from-no-account.md): A queued payment from an account that does not exist waited for funds.
- [queued-without-a-record](queued-without-a-record.md): A queued payment was missing from the record, and so was its end.
- [record-unaware-of-gaps](record-unaware-of-gaps.md): A gateway's record took itself for whole when it was not.
- [released-twice](released-twice.md): A bank that followed the manual gave a cancelled payment back twice.
- [resends-take-answers-back](resends-take-answers-back.md): Resending a large bulk turned final answers back into `PDNG`.
- [respelled-resend](respelled-resend.md): A paid payment's resend was rejected when a library respelled a time.
- [restart-report-failed-once](restart-report-failed-once.md): A bank's `restart report` failed in a test of the ceremony.
- [restarts-lock-the-token](restarts-lock-the-token.md): Restarts with a stale PIN could lock a hardware token.
- [return-dated-in-another-zone](return-dated-in-another-zone.md): A return with no `RtrId` was paid twice when its date gained a zone.
- [return-never-final](return-never-final.md): A return that was resent with no wait never heard its end.
- [rewritten-resend](rewritten-resend.md): Two more rewritings made a paid payment rejected.
- [row-overtakes-a-failed-read](row-overtakes-a-failed-read.md): A row of a file overtook one whose read had failed.
- [rows-not-told-again](rows-not-told-again.md): A row that was told without its text was not always told again.
- [salvage-deleted-sound-parties](salvage-deleted-sound-parties.md): The rescue of a damaged index deleted sound parties.
- [short-index-ends-the-process](short-index-ends-the-process.md): A directory index that was cut short ended the gateway.
- [skipped-version-hides-the-switch](skipped-version-hides-the-switch.md): `verify` cannot see the switch on a ledger that skipped a version.
- [stale-sign-off](stale-sign-off.md): A gateway that woke undid a later sign-on.
- [status-denies-what-settled](status-denies-what-settled.md): A pacs.028 said `not_settled` of what had settled.
- [status-from-a-stale-look](status-from-a-stale-look.md): A pacs.028 said `ACSC` before the message was on two disks.
- [strained-members-relay-nothing](strained-members-relay-nothing.md): On a ledger with no standby, no message moved while the members were strained.
- [submit-ends-in-an-overload](submit-ends-in-an-overload.md): `submit` of a pacs.008 gave up in an overload.
- [suspension-taken-for-a-step](suspension-taken-for-a-step.md): A suspended machine took the time that it slept for a step of its clock.
- [unclear-consent](unclear-consent.md): A payment was made without a clear yes, and rejections were lost.
- [verdict-file-looks-taken](verdict-file-looks-taken.md): `message send` succeeded though a rejection was not taken.
- [voided-batch-ordered-again](voided-batch-ordered-again.md): A voided batch could be ordered again, after its payee had accepted a rival.
- [voided-committee-halts-a-gateway](voided-committee-halts-a-gateway.md): An early certificate of a voided committee halted its gateway.
- [voided-reservation](voided-reservation.md): A ceremony voids a reservation, and the payee is credited twice.
- [weak-tls-was-served](weak-tls-was-served.md): The HTTP server took weak TLS, and refused ChaCha20.

## Found in the preview of 6.0.0, and in its fixes

- [backlog-loaded-whole](backlog-loaded-whole.md): A gateway with many waiting messages died at every start.
- [backup-by-hand-lacks-the-store](backup-by-hand-lacks-the-store.md): A backup by hand lacked its messages, and all three commands succeeded.
- [bank-evicts-a-distant-member](bank-evicts-a-distant-member.md): One bank could evict a distant member.
- [cancel-denies-a-paid-return](cancel-denies-a-paid-return.md): A cancel certified that a paid return would never pay.
- [clients-hide-a-paid-id](clients-hide-a-paid-id.md): The clients showed a paid id as a bare rejection.
- [copy-rejected-while-its-original-pays](copy-rejected-while-its-original-pays.md): A copy was rejected while its original paid, and a late copy paid after a refund.
- [credit-owed-by-memory](credit-owed-by-memory.md): The inbox never told of some credits.
- [credit-stranded-without-its-text](credit-stranded-without-its-text.md): A credit stayed at `await_message` after a lost disk.
- [cut-off-witness](cut-off-witness.md): A cheat went free if its only witness was cut off for a minute.
- [damaged-file-ends-a-message](damaged-file-ends-a-message.md): A received message that failed its hash was ended for good.
- [demo-payee-stops](demo-payee-stops.md): The demo's payee stopped for good at one failed call.
- [failed-copy-condemns-the-store](failed-copy-condemns-the-store.md): A failed copy made the gateway give up its sound store.
- [failed-reads-delete-a-backup](failed-reads-delete-a-backup.md): A few failed reads deleted the only backup of the messages.
- [flagged-copy-with-a-new-uetr](flagged-copy-with-a-new-uetr.md): A flagged copy with a new UETR paid again.
- [forgotten-offer-never-ends](forgotten-offer-never-ends.md): The cursor missed the end of a queued offer.
- [freezing-standby-passes-as-sound](freezing-standby-passes-as-sound.md): A standby that was frozen half of the time took a better member's seat.
- [frozen-member-keeps-its-seat](frozen-member-keeps-its-seat.md): A member that was frozen for most of the time kept its seat.
- [full-disk-ends-the-process](full-disk-ends-the-process.md): A disk that was full for ten seconds ended the gateway's process.
- [hung-store-shuts-the-inbox](hung-store-shuts-the-inbox.md): A hung backup store kept the inbox shut, and banks queued for a sound one.
- [id-beside-a-name-is-ignored](id-beside-a-name-is-ignored.md): A return went to another customer.
- [letter-nobody-read](letter-nobody-read.md): A return was paid under a letter that its receiver could not read.
- [limited-token-out-of-turn](limited-token-out-of-turn.md): A limited token's call overtook its predecessor, or never paid.
- [long-wait-drops-the-row](long-wait-drops-the-row.md): A payment that waited over `record_days` lost its row.
- [look-takes-the-inbox](look-takes-the-inbox.md): A look at the inbox took its messages away.
- [lost-offer-loses-its-flag](lost-offer-loses-its-flag.md): A lost offer is closed without its flag and its neighbours.
- [new-key-loses-the-parties](new-key-loses-the-parties.md): A new payment key, or an older folder, lost what only the tables' backup had.
- [offer-handed-out-unsynced](offer-handed-out-unsynced.md): A loss of power left a credit without its message.
- [old-stamp-with-no-zone](old-stamp-with-no-zone.md): A stamp with no zone was paid because it was old.
- [one-disk-counted-twice](one-disk-counted-twice.md): Containers and partitions made one disk count as two.
- [one-report-ends-a-gateway](one-report-ends-a-gateway.md): One pacs.002 ended a gateway, and another had a bulk rejected.
- [paged-search-skips-rows](paged-search-skips-rows.md): A paged search skipped the rows that ended between its pages.
- [paid-message-ran-out](paid-message-ran-out.md): A paid message was given up after seven days.
- [paid-return-has-no-credit](paid-return-has-no-credit.md): A copy of a paid return was told that it had no credit.
- [partial-command-line](partial-command-line.md): A starting process was taken for stopped.
- [preview-gateway-pays-under-version-5](preview-gateway-pays-under-version-5.md): A gateway of the preview went on paying under version 5.
- [queue-cancel-says-rejected](queue-cancel-says-rejected.md): `queue cancel` printed `RJCT` for a payment whose copy had paid.
- [queued-payment-follows-the-directory](queued-payment-follows-the-directory.md): A queued payment was paid from an account that its token may not use.
- [queued-text-on-one-disk](queued-text-on-one-disk.md): A `queued` payment's rejection was lost with one disk.
- [receiver-dies-with-its-gateway](receiver-dies-with-its-gateway.md): The sample receivers ended at one failed call.
- [repeated-row-pays-a-return](repeated-row-pays-a-return.md): A repeated row paid a return whose message never came.
- [resend-spoils-a-proof](resend-spoils-a-proof.md): A resend replaced a good proof with a worse one.
- [restore-overlooks-the-newest](restore-overlooks-the-newest.md): A restore read only the 256 oldest backups.
- [safe-without-evidence](safe-without-evidence.md): A resend in another version was `ACSC` with its message on one disk.
- [second-restart-has-no-warm-up](second-restart-has-no-warm-up.md): A second restart within two minutes got no time to warm up.
- [second-verdict-at-the-twin](second-verdict-at-the-twin.md): A second verdict at the other gateway could overrule the first.
- [slow-swap-exposes-a-site](slow-swap-exposes-a-site.md): A swap for slowness crowded a site, whose loss then stopped the ledger.
- [status-ignored-the-creditor](status-ignored-the-creditor.md): A pacs.028 said `ACSC` for a payee that got nothing.
- [store-of-reports-not-backed-up](store-of-reports-not-backed-up.md): A store with no messages was never backed up.
- [takeover-renames-a-gateway](takeover-renames-a-gateway.md): After a takeover a gateway took its twin's mark, or disowned its own backups.
- [unknown-agent-rejects-a-return](unknown-agent-rejects-a-return.md): An unknown agent rejected a return for good.
- [unsigned-list-gives-a-mark](unsigned-list-gives-a-mark.md): A gateway took its mark from a list that nobody had signed.
- [upgrade-forgets-every-credit](upgrade-forgets-every-credit.md): A gateway that came from the preview forgot every credit.

## Found in the work on speed

- [a-file-for-each-backup](a-file-for-each-backup.md): Each backup left the mirror one more open file.
- [gateway-under-unknown-rules](gateway-under-unknown-rules.md): A gateway wrote under rules that it did not know.
- [index-lacks-rejections](index-lacks-rejections.md): An upgraded index lacked the names of rejections.
- [letters-lost-at-a-swap](letters-lost-at-a-swap.md): A standby that took a seat dropped the letters that it was carrying.
- [page-of-credits-looked-up-again](page-of-credits-looked-up-again.md): An overloaded gateway looked the same credits up again and again.
- [payments-took-every-connection](payments-took-every-connection.md): Payments took every connection, and verdicts got none.
- [unfinished-table-cries-loss](unfinished-table-cries-loss.md): A kill in a flush made the next start report a loss.
