# `day close` succeeded though no vote was cast

**Found by** a model-run test of the clients, on real processes.

**How it showed.** `day close 2 --id X` was declined while day 1 was open. Repeated on day 2, it got that decline again and exited with 0. The day stayed open.

**Cause.** `wrong_day` was excused if the day had begun before the vote, which a replayed answer says nothing about.

**Fix.** It is excused only if the day has closed, by a read after the answers and at their height.

**Test.** `DayCloseTest`, which failed before for the open day.
