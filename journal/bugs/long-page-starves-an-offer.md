# On a slow machine, one bank's bulks kept another's offers from being paid

**Found by** a model-run rerun of an earlier bug's script, on crowded cores.

**How it showed.** One bank offered the payee 2,000 payments a second. On a share of two cores, none of another bank's ten offers was paid, though pages take from all senders in turn.

**Cause.** `message inbox` asked for 256 messages, and synced and answered each in turn. It managed 531 offers in the whole run, so a page took longer than an offer lasts, and a new offer had to wait for the next page.

**Fix.** With `--follow` it asks for a quarter of a second's work. The SDK's `inbox` takes a limit, as the HTTP call does. TypeScript's sizes its pages as the command does.

With that alone, one such run paid two of the ten. Once [the payer held its bulks back](offers-ran-out-before-any-was-refused.md), one paid all ten.

**Not chosen.** Sizing pages in the gateway. It cannot tell a slow system from one that sleeps between polls, which smaller pages would starve.

Offers also ran out around a payee's restart. Those had to wait 3 s for a new writer, and needed a proof under 1.2 s old, until [acceptances went on the ledger](needless-silence.md#the-lease-of-an-acceptance).

**Test.** `PageSizeTest` and `typescript/test/offline/inbox.test.ts`.
