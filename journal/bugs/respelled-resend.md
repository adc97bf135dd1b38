# A paid payment's resend was rejected when a library respelled a time

**Found by** passing a paid pacs.008 through Prowide's library, which reads `10:00:00.000Z` and writes `10:00:00+00:00`.

**How it showed.** The resend was `RJCT AM05`, on which the manual says to refund. A date with a zone, a rate, a boolean and a stamp in another zone did the same, for every type of message.

**Cause.** The content that a seal binds evens out amounts only, and other content under a used id was taken for another payment.

**Cure.** The content cannot change: the ledger holds its hashes, and a payee of 5.0.0 computes it again. So a long seal also carries a keyed check of the transaction's *meaning*, in the place of a name. It tells the same payment (the first status) from one that differs only in times (`PDNG`) and from another (`RJCT`). A seal with no check proves nothing, so beside it a resend with a time is `PDNG`. The first version said so for a date too, and `IdentityTest` then found corrections that never became final. So where the settlement date is the only such value, its 116 spellings are tried.

| Option | Why not |
|---|---|
| Seal a canonical text | A twin of 5.0.0 would reject an unchanged resend |
| Try the spellings that the original may have had | About 115 zones times 12 fractions for each time, and `submit` sends only hashes. A few common ones would give `ACSC` for some payments of 5.0.0, where `PDNG` names the place and is as safe |
| `PDNG` whenever amount and accounts agree | A correction would never be final, though new seals can show that it is one |

The check costs 8 bytes and one entry of the index for each dated payment, and a second hash of the transaction. That was not timed.

`submit` sends a meaning among `other_contents`, since a gateway of 5.0.0 refuses a new field. A respelled pacs.009 or return cannot replace a lost message, so it is `ACSC` only once the ledger has the mark that the message was saved.

**Test.** `SpellingsApiTest` and `SpellingsWithShortSealsApiTest` draw spellings for five ways of paying.
