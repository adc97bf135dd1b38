# `submit` applied twins out of order after a stall

**Found by** a model-run test of the clients.

**How it showed.** After two members paused for a second, a request of 8,192 twins overtook earlier ones, and 18 good
payments were declined for good.

**Cause.** Only the first round of a request waited for the request before. While a gateway turns new ids away it
answers known ones out of turn, and the first round is often just the known first twin.

**Fix.** Every round waits for the request before.

**Test.** `TwinsTest`.

**Cost.** None.

**Not chosen.** A label for each round is sound too, but a round that was answered out of turn would then hold up the
next until its timeout.
