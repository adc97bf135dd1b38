# The hold on a flooding bank had three gaps

**Found by** a model-run review of [the hold](../beside-a-flood.md). Each then showed in `FloodTest`, on the test's own clock.

| Gap | Cause | Fix |
|---|---|---|
| Chunked bodies were never held | Each counted as 16 KiB | A body counts what it brings. A head counts as the last such body, since a refused one never shows its size: without that the flood seemed to end whenever it was refused |
| A neighbour with only large writes was not shielded | Only small writes showed that a bank was there | Large ones count for a bank that has no others, against a usual wait of their own |
| Beside a rare payer the pace stayed at its least for minutes | It changed only after 20 writes | A round also ends after 2 s, and is then four steps |

**Cost.** A bank's burst of over about 500 KB now waits some milliseconds beside a neighbour that sends arrays, as it did beside one
that sends single transfers. None of this was timed on real processes.

Calls through the SDK were [a fourth gap](sdk-flood-not-held.md).

**Tests.** The last three of `FloodTest`.
