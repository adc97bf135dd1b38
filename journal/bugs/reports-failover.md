# A day's reports never turned to the spare gateway

**Found by** a model-run test of a bank's books.

**How it showed.** `day statement` and `day positions` failed while the first gateway was dead, and would have waited 12
hours for a frozen one.

**Cause.** They did not use the code that other commands have, whose 300 ms would ask both gateways for every long
report.

**Fix.** `LongRead` goes on to the next gateway when one fails or its `/health` is silent for 2 s. In the other
commands, a dead gateway no longer hides the spare's 404, and a spare's 401 no longer hides that a write may have
reached the first. `day positions` leaves out a bank that joined after the day.

**Test.** `OtherGatewayTest`.

**Cost.** None.
