# Resending a large bulk turned final answers back into `PDNG`

**How it showed.** On full cores, resends of 5,000 offers were `PDNG`, `under_way`, for over a minute, also for transactions that had been `ACSC`.

**Cause.** The index of ids replays only an operation with the same fields, and a verdict gives some of an offered transfer's. So each resend fetched a receipt for every settled transaction, 256 at a time, and looked up each of its unused ids too. What it had not reached by its timeout was `under_way`. It then went on in the background, while the next resend began again at the first transaction. Each resend thus slowed the next.

**Cure.** A process keeps its last 32,768 final answers, and a resend starts from those. Looks for one transaction take turns, so the second finds the first one's answer. Ids that were just found unused are not looked up again. An answer is kept with the restart ceremonies that it knew of, and a halted gateway recalls none. A recalled rejection still looks at its other ids, so it can warn of a copy that has paid since.

A gateway that has restarted must still fetch each receipt once. Storing the answers would save that, and add a file that can be damaged.

**Test.** `ResentBulksTest` withholds every question to a node, and counts the receipts that overlapping resends ask for.
