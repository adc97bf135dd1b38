# `audit --resume` saved a state that it could not load, and called uncertified heights sound

**Found by** a model-run test of disks and backups; the second part by reading.

**Cause.** After some large blocks the commit has no root over the balances, and a snapshot there cannot be checked. The audit saved at any certified
height. Its last line also named the last height replayed, with or without a certificate.

**Fix.** It saves at the last height that has such a root, and only under a certificate that it has verified. It calls only certified heights sound, and fails if there are none.

**Test.** `AuditRunTest`. **Cost.** A resumed audit repeats up to seven blocks.
