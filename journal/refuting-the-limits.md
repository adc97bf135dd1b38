# Refuting the limits

A model-run review tried to refute the claims that these bugs have no cure. It read the arguments and the code, and ran nothing,
so no cure below has been built or tested. A claim is refuted if there is a cure that adds no feature, even one that costs availability.

## Refuted

**A copy of what 4.0.0 paid, which has lost its `TxId` or `InstrId`.** [The argument](copies-by-name.md) names the cure, which is to hold
its like, and overstates the cost. `EarlierPayments` already keeps most such payments under their accounts and amount, and `Kinship.inFeed`
does not ask for them. Asking would hold only a transaction with the accounts and amount of one that was paid on its date or later, and
none dated two days after the switch.

**A copy with no UETR that gives another identifier of the same agent, such as a member id for a BIC.** The argument is that two pasts
need different answers, but `PDNG possible_duplicate` is true in both. The original already leaves a name for its `TxId` under any agent,
and one for its message. `Kinship.byName` asks for neither here. It could hold a copy when both lead to one transfer with the same
accounts. That would stop no payroll, since `TxId`, `MsgId`, `EndToEndId`, date and amount must all agree.

**A paid message runs out after seven days.** [The reason given](bugs/final-on-one-disk.md) is to bound the disk, but `Courier` already
bounds that for each bank, and answers `too_many_messages` before it pays. So the sender can keep the message until it is acknowledged,
and only raise the alert after seven days. The cost is that a bank which never acknowledges is at last sent no more returns or pacs.009.

**A bank reads others' batches before the switch, in part.** [A gateway of 4.0.0](bugs/any-bank-read-all-transfers.md) does need whole
batches that name its bank. But `Disclosure` also gives it any batch of its choice every 10 s at each node, which on a quiet ledger is all
of them. Without that allowance, a payee would wait until the switch to learn that an offered id went to another use. No answer would be wrong.

**A short seal after the switch, in part.** On a ledger founded under version 4 no honest gateway writes [one](bugs/seal-of-144-bits.md)
on a transfer. `verify` and `verify-message` have the genesis, so they could refuse a seal with 144 bits there, where they now only warn.

## Choices, not limits

- **A twin that 1.0.0 left unpaid.** The two pasts do differ, in one stored id, and [a search](bugs/unsealed-twins.md) once told them apart.
  But twins are now rejected on every ledger, and the answer is true.
- **The exit code of `status`** could be changed. It is as documented.

## Not refuted

| Claim | What was tried |
|---|---|
| A copy with another UETR, `TxId` or date, or with no name and another `MsgId`, and a return with another `RtrId` | Holding its like. But that is how senders make a second payment, so such a hold would never end |
| A copy at another bank | Asking that bank, or a table at the nodes. Both are new features |
| What 1.0.0 paid stays `PDNG`, what it rejected for its currency can pay, and an old payment is not found by its `TxId` | Reading the feed. What is needed was never stored |
| A plain reference can read as a seal before the switch | Closer checks. A seal of 4.0.0 can have the very same bytes |
| Two keys and two secrets give two refs | One deposit for the bank, whatever its key. A bank that had lost the secret could then never offer again |
| A payer can pay unasked | Consent on the ledger is a new feature |
| An offer stays pending while its payer is down or suspended | The payee could stop accepting, but the payer can still pay that id unasked. Cancels by a suspended bank would be a new right, for a key that may be stolen |
| A message is lost with both its disks | A third disk only moves the limit |
| A paid id becomes `expired` | Searching the chain, which is a whole pass for each such id |
| One random id in 80,000 is refused | Never forgetting an id stamped before the ledger began. That leaves one in about 570,000 for each year of its age, so it narrows the limit and does not end it |
| A gateway whose blocks every archive has lost never pays | Paying only freshly stamped ids. The lost blocks may hold those too |
| The filter grows with random ids | `FilterMemory` does cap it, and no answer changes |
| An index of 4.0.0 with a horizon cannot be checked locally | Its counts and hashes, which agree after the loss. It is rebuilt, so nothing pays twice |
| A flood from its own address drives out a newcomer | Other orders of eviction. The flood can imitate whatever is favoured |
| A ceremony cannot name a bank that no signer's node saw | No report holds its name |

## A second review

Another model-run review read the arguments that came with the later fixes. It too built nothing.

| Claim | Outcome |
|---|---|
| A return of a payment from before the switch is paid though its `TxId` does not fit | **A choice.** It could stay `PDNG` until it drops that `TxId` or gives its date and agent. That would hold honest returns too |
| An `own_floor` read can go back after a disk that hung until the gateway's end | **A choice.** The gateway could answer `pending` while its disk hangs, as it does once that fails. For a wiped or rolled-back disk it is not refuted |
| A copy of what 4.0.0 paid that trades an identifier and has a new stamp, and a wrong `MsgId` beside an identifier that fits | Choices, as their arguments say |
| A plain reference can read as a seal before the switch | Not refuted. Telling only of offers that the gateway remembers would lose true credits |
| [Five of the old committee wait](bugs/outage-inside-a-swap.md) after an outage inside a swap | Not refuted. A watcher or standby as a witness of the handover may be down or lie, so it adds a condition and removes none |
| [A liar can end one view in 55 s](bugs/one-word-ends-views.md) | Not refuted. Demanding its signed NULLIFY as proof fails, since a liar can sign one |
| [Two votes on which nobody acted go unproved](bugs/flood-hides-a-pair.md) | Not refuted. Storing each statement first narrows the second case, and a power loss before the sync leaves it |
| [A node with a small disk stops](bugs/disk-fills.md) | Not refuted. Pruning by default would drop blocks that nobody has pledged. But f liars can make all go by the smallest honest member's disk |
| A node that starts in an outage serves no `own_floor` read | A choice: it follows from the rule that a node catches up before it answers |
| With every node on loopback, [the default backup folder counts as a second disk](bugs/final-on-one-disk.md) | A choice. One lost disk takes both copies there |

## A third review

It read the arguments that came after the second, and built nothing either.

| Claim | Outcome |
|---|---|
| [No signature covers a balance](bugs/feed-at-an-early-height.md) at an early height whose block was large | **Refuted.** The early certificate covers that block's feed, and each entry has its account's balance afterwards. So the last rooted balance and the proven feed since give the answer. Only a proof for others would be a new form |
| [An `own_floor` read goes back](bugs/own-floor-below-own-answer.md) on a wiped disk | **A choice.** That gateway sees that it has no stored height, and could refuse until it has reached a quorum. Only one that is new or wiped during an outage would pay for that |
| The same on a rolled-back disk | **A choice, at a high price.** No gateway would serve such reads after starting in an outage. Nodes pay just that price |
| [A copy of what 4.0.0 paid](bugs/copy-of-an-earlier-release.md) that has lost a text of its name | **A choice.** The two pasts are alike, but `PDNG` is true in both. With no UETR it has the usual way out. With one, only the end of the days that are searched would free it |
| [The first offers to a very slow payee run out](bugs/offers-ran-out-before-any-was-refused.md) | A choice, as its argument says: bulks to a payee that thinks for long could be refused too |
| [A member that has lost its key's record](bugs/stale-key-request.md) counts as down | Not refuted. Its peers cannot give back its votes, since the one that holds them may be down. But where only the link fails, between two file systems, writing the record twice would cure it |
| [No view opens](bugs/two-branches-no-view.md) after a leader has signed two branches, and a receipt needs a quorum | Choices, as their arguments say |
| [Late votes or a pause end a view](bugs/views-end-with-no-fault.md) | Not refuted. Asking the others whether they have the block takes the same slow path as their votes |
| [A flood drives out a newcomer](bugs/flood-drives-out-a-newcomer.md) | Not refuted. Favouring an address that has shown a token fails, since the flood shares it |
| A reservation keeps the true offer out until its deadline | Not refuted. The bank that holds it may still pay, and only that bank can cancel its id |
| A restarted member falls behind above 1,000,000 transfers a second | **A choice.** The bound on what peers send is ours, and banks could be slowed instead |

## A fourth review

It read the arguments for the open bugs in which an answer is wrong or the ledger waits, and for the newest limits. It ran one test, for the first row.

| Claim | Outcome |
|---|---|
| A payee accepts no rival of a voided payment before its deadline | **Refuted, for the worse.** Under version 4 it does, and [is credited twice](bugs/voided-reservation.md) |
| [A participant's fast clock](bugs/fast-clock-vouches.md#a-second-attempt) has no cure without new rules | **Refuted.** A second signed file would do |
| [`verify` and a skipped version](bugs/skipped-version-hides-the-switch.md#a-second-attempt) | Not refuted with the genesis alone. The ledger's epochs could show the switch |
| [A pair in a flood](bugs/flood-hides-a-pair.md#a-second-attempt), [a transfer across a fork](bugs/transfer-across-a-fork.md#a-second-attempt) and [a read after a start](bugs/own-floor-looks-fresh.md#a-second-attempt) | Not refuted |
| [An outage inside a swap](bugs/outage-inside-a-swap.md) | Not refuted. Letting both groups serve after a timeout fails, since a partition can outlast any timeout. A leaver that gives its key to the newcomer makes the two committees one, but the member that must go has usually crashed |
| [No view opens after two branches](bugs/two-branches-no-view.md) | Not refuted. Leaving the proved cheat out of the count leaves 2f members, which is no quorum |
| [A member without its volume](bugs/stale-key-request.md) | Not refuted if both folders are gone. Between two file systems it is a choice, as the third review says. A fixed delay before a wiped member asks for a key would only move the window |
| [An order for another size waits](bugs/resize-stops-the-ledger.md) | A choice, and the right one. Going ahead with too few sound nodes lets one liar stop the ledger |
| [A pause or late votes end a view](bugs/views-end-with-no-fault.md) | Not refuted. Letting the next leader propose beside the paused one is a view change under another name. Heartbeats from a second process would tell a paused process from a dark site, but not a paused machine, and a liar could send them |
| [A liar's wait where blocks are slow](bugs/liar-congests-for-long.md) | Not refuted. A lower factor than four to eight would move the distance at which 1 s is passed. A liar can always take as long as the slowest honest leader is allowed, and its view change comes on top |
| The slow blackout, slow members that look like an overload, the bank that took 11.2 s, and catching up above 1,000,000 transfers a second | There is no argument to refute. They are faults of speed or of unknown cause, and only measuring can cure them |
