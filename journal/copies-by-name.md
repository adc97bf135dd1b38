# One rule for copies

## The problem

A transaction's id comes from its best name, so a copy that gains or loses an identifier gets another id. Release 4.0.0 looked up
the ids of a few such spellings. A model-run test found six more that paid twice. A copy can work out the ids of an original that
had less, but never those of one that had more. So the original must leave its other names behind.

The rule is in [resends.md](../docs/resends.md#copies-with-another-id), and in `Kinship` alone.

## Where the names go

These were weighed by argument. None was timed.

| Option | Outcome |
|---|---|
| An index of the bank's feed | It lags the writer, so copies that race both pay, and a wiped gateway must read all its history. Kept only for what earlier releases paid, until two days after the switch |
| A cancel for each name, pointing to the transfer | Any writer honours it, but a payment takes up to eight operations. Kept only before the switch |
| **In the seal, and from there in the index of ids** | Chosen. The writer looks and signs in one step, and backups have the names. Only an applied transfer takes a name, so a retry after a decline gets it |

A name's id covers the amount, and which kinds of name its transaction has. So the first holder is as good as any, and a bulk with
one `TxId` and 10,000 UETRs neither blocks itself nor makes a list to walk.

The longer seal also keeps its whole hash, and no plain reference has its length.

**Cost.** A paid pacs.008 takes two to twelve entries of the index, where it took one, and up to 97 more bytes. A new one is looked
for under about 10 to 100 ids. A UETR with no `TxId` now waits for one look at the index before it is signed.

## Wrong guesses

- Agents first agreed if they shared any identifier. Two agents that both add `bank:B01` then rejected each other, which an old test showed.
- Two transactions of one message share its name, and the second was held. The first cure ignored every neighbour's kind of name, and a
  tester paid twice beside a neighbour with another `InstrId`.
- Only the second of two could have a loose day. A redated duplicate that overtook its original paid beside it. A loose day now leaves a mark.
- An offer has no payee's account yet, so an earlier release's payment of its amount to *any* bank held it. Now the bank must agree.
- A short seal first carried whichever one name seemed likeliest to be needed. The cancels made that choice needless.

## What has no fix

Each case is two pasts that leave a gateway the same ledger and the same message, and that need different answers.

| Case | The other past |
|---|---|
| A copy with another UETR, `TxId`, date or BIC, or with neither name and another `MsgId` | The sender made a second payment. Holding every like amount would stop each payroll and standing order |
| A copy at another bank, by another `InstgAgt`, or restamped from before the register | That bank pays its own leg. It cannot read the first bank's ids |
| A copy of what 4.0.0 paid that [looks new](bugs/copy-of-an-earlier-release.md), and has lost a text that nobody else has | Another payment between those accounts. The id and the seal are hashes of the lost text |
| A return with another `RtrId` | A second part. The returns still never exceed their payment |
| A second return with no `RtrId` and the same amount and date | A copy of the first. It is refused, and told to bring a `RtrId` |
| What 1.0.0 paid stays `PDNG` if its accounts cannot be worked out | The same id and amount between other accounts. That release stored no content |
| What 1.0.0 rejected for its currency can pay once corrected | It was never sent: that rejection left nothing on the ledger |
| A payment from before version 3 is not found by its `TxId` alone | Its id is a hash of the `MsgId` too, and nothing else holds the `TxId` |
| A twin that 1.0.0 left unpaid is not paid | A reordered message whose twin was paid at another place: see [the search](bugs/unsealed-twins.md) that 4.0.0 dropped. It pays under identifiers of its own |

Two more are no false answers, and only a new feature would change them.

- Two gateways with different keys and secrets give one payment two refs. One ref needs a shared secret, or nodes could test guesses at
  messages. Copying the salt file shares it. The payee hears one `ACSC`, and for the other ref that the id has paid.
- A payer can pay unasked, or use an offered id for another amount, since the ledger takes plain transfers. The ref covers the amount, so
  that credit never has the offer's ref, and the inbox gives its amount. Consent on the ledger would need the payee's signature in each transfer.

## Limits that were none

Copies first still paid twice if they [had lost what 4.0.0 made an id of](bugs/copy-of-an-earlier-release.md), [traded an agent's identifier](bugs/copy-trades-its-agents-identifier.md),
[stood beside a like neighbour](bugs/copy-in-a-crowd.md) or [followed a declined attempt](bugs/copy-of-a-retry.md). Each argument had overlooked that `PDNG` is true in both pasts.
