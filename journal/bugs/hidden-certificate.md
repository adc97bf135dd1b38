# A certificate that only liars held kept a member aside for good

**Found by.** A model-run review of catch-up, in the simulator.

**How it showed.** While one member restarted, f liars voted but kept their COMMITs. They showed the returning member their newest certificate and fell silent. It stood aside to fetch blocks that no honest log held, and the quorum never came back.

**Cause.** A certificate was taken to mean that somebody would serve its blocks. A member that was far behind never used the way back for a ledger that stands still, and a certificate from an offer reached neither its ordering nor the other members.

**Fix.** Being far behind no longer keeps a member aside when nothing moves. A certificate from an offer or a run of blocks goes to the pipeline, and from there to ordering, which shows it to members that lack it. Ordering keeps the highest. With only the first half, liars that showed their certificates one at a time held service up for 17 s.

**Test.** `HiddenCertificateTest`. `NEWEST` failed before the first half, and `ONE_BY_ONE` fails without the second.
