# Waiting requests with many headers ran a gateway out of memory

**Found by:** a model-run test of the gateways.

**How it showed:** 16,000 waiting requests of one bank, each with 2,600 short headers, ended the process for all its banks. They were charged 18 MB.

**Cause:** a request was charged 1 KiB whatever its head held, and only the bytes of a head were bounded. Going through the other buffers showed two more that nobody paid for: up to 1 MiB of undecoded bytes on each paused connection, and 128 KiB for each streamed answer.

**Fix:** the decoder refuses the 101st header or trailer as it comes, with or without a token. A head is charged at its size in memory. A read takes 16 KiB, and what a connection holds beyond two of them is charged to its bank. A stream's buffer grows with the answer. A pacs.008 is charged for each transaction, however short.

**Test:** `HeldByRequestsTest`. The held bytes, the stream's buffer and the charge for a pacs.008 have no test of their own.

**Cost:** an upload takes four times the reads. Not measured.

**Wrong turns:** adding the largest head to each bank's own part broke two tests with tiny limits. The own part is as it was, and an unusual head borrows.
