# `replayed: false` came after the other gateway had given the outcome

**Found by** a model-run check of a record of requests.

**How it showed.** A write timed out and was certified. The writer was cut off, and the spare took over and answered the resend. Within 1.1 s the old writer called the same outcome new.

**Cause.** It forgot its untold outcomes by a timer, and a takeover is quicker than any timer.

**Fix.** Beside a twin, a resend is told that an outcome is new only after a quorum has confirmed a head that still has this gateway's opening. If that look fails, the outcome is a replay.

**Test.** `UnknownFateTest`.

**Cost.** Two round trips for such a resend, which may end 250 ms after its timeout.

**Not chosen.** Calling every resend a replay. Without a fault exactly one answer must be new, and programs written for 2.0.0 may book on it. A read [uses that answer up](new-after-a-lookup.md), since the caller then has the outcome.
