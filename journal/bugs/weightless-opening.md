# An unchecked opening weighed nothing

**Found by.** A model-run review of ordering, by reading.

**How it showed.** A proposal with 61 full trails is 589 kB on the wire and weighed 16 KiB. A lying node could have 128 of them wait for a far epoch, which is 135 MB of heap where the manual allows 2 MiB.

**Cause.** `Intake.weightOf` counted a header's batches and acts, and no other part of variable size.

**Fix.** Openings, trails, nullifications, COMMIT certificates and restart answers weigh twice their encoded size. `Router` keeps each weight, so that it is not computed again for every message that joins the queue.

**Test.** `IntakeTest`, which fails without the opening's weight.
