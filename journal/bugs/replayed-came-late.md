# `replayed: false` came after the caller had the outcome

**Found by** the fault run, and a model-run check of a record of requests.

**How it showed.** A transfer timed out and applied. After a takeover every resend was marked as a replay, and after a second takeover one was called new.

**Cause.** A gateway kept its list of untold outcomes across its lives, and knew nothing of what its twin had told.

**Fix.** It forgets the list when a life ends, and whenever its twin may have answered alone: the twin has gone silent or has no line, or this gateway was frozen, out of touch, or missed its pushes.
From then on only a call that came before the batch was signed can be told that its outcome is new.

**Test.** `UnknownFateTest.anOutcomeThatTheSpareHasGivenIsNotCalledNewAfterASecondTakeover` and `anOutcomeThatASpareHasGivenAloneIsNotCalledNewAtTheWriter`. The fault run again requires every repeat to be marked, at a bank with two gateways too.

**Cost.** After such a fault, a transfer whose first attempt timed out gets no `replayed: false`.

**No design can make it always come.** The answer that carries it can be lost after it has left. The gateway cannot tell that from a caller who got it and sends again, so it must either repeat `false`,
and the caller books twice, or not, and it never comes. The manual says to book on the first outcome.

**An independent check** found the argument sound, since an answer can be lost. Dropping all untold ids when the twin is silent is a choice.
