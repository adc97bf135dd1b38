# An approval could be renewed without the treasury key, and a repeat of one was a conflict

**Found by** reading the code, in a model-run test of a bank's books.

**How it showed.** `funding approve-issue --until` signed any expiry, and whoever has the treasury token can send a
signed approval again until then. A repeat with the same `--id` after midnight signed another expiry, and got
`conflict`.

**Cause.** The ledger counts its seven days from each sending, and the default expiry came from the day of the run.

**Fix.** The command signs no expiry beyond the seventh midnight. With `--id` it first looks for an earlier run's
receipt, and signs the expiry in that.

**Test.** `HeldIdsTest`.

**Cost.** An approval lasts between six and seven days, where it lasted seven. A program that signs for itself still
chooses its own expiry.
