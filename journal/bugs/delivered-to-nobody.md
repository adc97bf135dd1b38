# A recall was `delivered` to a closed connection

**Found by** three model-run tests independently: of messages, of clients' records and of the manual.

**How it showed.** A system exited in a long poll. A recall that was sent seconds later got 200 `delivered`.

**Cause.** `delivered` was said once the message had been put in a page.

**Fix.** Only an acknowledgement gives `delivered`. The state `HANDED_OUT` is no longer sent, so a sender of 4.0.0 cannot misread it, and is ignored when a receiver of 4.0.0 sends it.

Dead polls also cost time: each took one handing, so eight could hold an offer past its deadline. Now a poll that has waited through a whole pause gets the message without starting another pause.
All dead polls together then cost one pause.

**Not chosen.** Ending a poll when its connection closes. That cannot be told from [a half-close](tls-half-close.md), and misses a caller whose machine is gone.

**Cost.** `delivered` comes one poll later. A second, live long poll can get a copy of what the first was given.

**Test.** `MessageKindsApiTest`, `MessageLifeTest`, `TrayTest.deadPollsCostAMessageOnePauseInAll`.
