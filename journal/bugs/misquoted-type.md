# A return was paid though it misquoted its payment's type

**How it showed.** A pacs.004 called a pacs.008 from before version 4 of the rules a pacs.009, and was paid.

**Cause.** A short seal does not show the type, and the type was then not compared.

**Cure.** Between two banks only a pacs.008 is paid without an acceptance, and a short seal does show that. So such a payment bears out `pacs.008`. Any other quote of a type needs the offer, or leaves the return `PDNG`, `identifiers_not_compared`.

**Test.** `ShortSealsApiTest`.
