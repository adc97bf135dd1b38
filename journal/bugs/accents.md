# One bank's accents held up a gateway's other banks

**Found by** a model-run test of the clients.

**How it showed.** Sixteen messages of 256 KiB, each with 128,000 combining marks in a row, kept another bank from any
answer for 10 s.

**Cause.** Normalising sorts a run of marks in quadratic time, on a thread that all banks share.

**Fix.** A text with more than 30 marks in a row is refused before it is normalised, which is the limit of Unicode's
stream-safe format.

**Test.** `Pacs008Test`.

**Cost.** One more pass over text that is not ASCII.
