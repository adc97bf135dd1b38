# Bodies that had arrived together outran their bank's pace

**Found by** the drill `greedy-clients`, whose case `many-elements` missed its limit in every run.

**Cause,** by reading. A body of 60 KB with 19,999 invalid elements counts 20 MB against its bank's 48 MiB/s. But that shows only once it is parsed, and the pace was
kept only by reading sockets more slowly. All 32 connections ended their pause together, and their bodies were all in before the first was charged. So the bank did
13 s of its allowance at once, and the other banks paid for the garbage.

**Fix.** A large body is not parsed while its bank still owes for what earlier ones expanded to. It waits without a thread, for 10 s or its timeout at most, and then gets 429.
That debt is counted apart from the bytes, so ordinary uploads never wait for it. At most one body for each of the bank's threads can now be ahead of the pace.

**Test.** `PaceTest`. Without the fix all 32 bodies are handled at once. The drill's case passed in both runs since, with a calm p99 of 33 and 11 ms, and 56 and 15 ms beside the client.
One noisy run just before the fix was within its limit too, at 65 and 123 ms, so the runs alone do not show the gain.

**Cost.** A bank that sends pacs.008 messages or invalid elements faster than its pace on many connections waits inside its timeout, where it waited before it.

**Left.** Bodies under 4 KiB are still paced only by reading. Each expands to 2 MB at most, and their time on the socket threads is bounded.
