# One bank could evict a distant member

**Found by** an independent test of the core, on real processes.

**How it showed.** A participant sent 40 transfers a second to all members but one, which was 180 ms away. That member lost its seat for slowness within 17 s. In the simulator, at 230 ms and
250 a second, it lost the seat as absent. It then also counted as out, so another member that restarted lost its seat within a second.

**Cause.** A member that lacks a batch fetches it, so its results trail by two round trips. The allowance for that was capped at 250 ms. At high rates the others have forgotten a block before the
request arrives. The member then lives on certified blocks, for which it signs nothing.

**Fix.** A member that has had to fetch batches sets a bit in its heartbeats, and its lag then counts for nothing. Its heartbeats and syncs still do, since no bank can delay those. The bit is one that no seat
has in the field `unheard`, so the previous release reads the heartbeat as before. The cap now applies to the round trip, and not to twice that.

| Option | Outcome |
|---|---|
| Remove the cap alone | Rejected on paper. The lag is not bounded by round trips |
| Excuse the lag, but count 10 s as absence, as in a burst | Built. At 230 ms and 250 batches a second the member signed nothing for over 10 s, and was evicted |
| The leader relays a bank's batches to a member that keeps asking | Rejected on paper. It would keep the member useful, but a leader that has forgotten the block cannot tell the bank, and any limit on relayed bytes reopens the hole |
| Any fetch sets the bit | Built. A member that kept crashing, and one whose execution was starved, both kept their seats |
| **A fetch sets it unless the member is strained, executes late, or took its seat within 2 s** | Chosen |

**Cost.** A liar can set the bit and keep a seat in which it signs nothing. It could always keep one by signing results and withholding its votes. A bypassed member still trails until the quorum needs it.
Members of the previous release neither set nor heed the bit.

**Test.** `BypassedMemberTest`. Its cases of one bank at 180 and 230 ms, and that of the restart, failed before.
