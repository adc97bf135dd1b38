# An acceptance that named an account was paid to another

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** B02 accepted an offer for B02-2 and named B02-7 by its number in the directory. The verdict got 200, and B02-2 got the money.

**Cause.** Anything but the ledger's own spelling was read as null, and null meant that no account was given. An IBAN was not read at all.

**Fix.** `Particulars` reads a quoted customer as a pacs.008's is read. The account is the one that it spells, or the offer's if it repeats that, or the directory's. Anything else is `unknown_account`, and leaves the offer open.

**Not chosen.** Rejecting the offer with `AC03`. That uses up the payer's id for the payee's typing error.

**Test.** `ConsentApiTest.anAcceptanceCreditsTheAccountThatItNamesOrIsNotTaken`.
