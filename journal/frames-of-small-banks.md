# A small bank's frames, and what lateness does to them

## The problem

In the national deployment 970 small banks send 16,000 transfers a second, nearly one to a batch. Each batch drew three frames from
each of 13 members. On separate machines 1,000 banks then had a median of 138 ms where 30 had 86, at the same 200,000/s, and a host of
118 small banks took 3 to 4 cores. At a quarter of the rate it took nearly as many. So there were three costs: frames for each batch,
frames for each bank, and what lateness adds to both.

Counts are from `simulate census` with 1,000 banks, 13 members and the national sites and shares, one seed each. *Calm* is 200,000/s
for 0.3 s. *Dark* is 100,000/s for 1.2 s, with the leader's site cut off after a quarter of that.

## Frames for each batch

| Option | Verdict |
|---|---|
| **A COMMIT that only confirms waits up to 64 ms for the bank's next frame** | Calm: 655,000 result frames a second became 473,000. The worst p99 was 84 ms and then 86. The second run had all the changes below |
| **No voted OUTCOME while two members are gone,** since it needs all but one | Dark, with the row above: 329,000 became 219,000. The p99 was 226 ms and then 228 |
| The locked OUTCOME waits too | On real machines it completed 29% of the certificates with 30 banks and 84% with 1,000. It sets the p99 |
| One nearby member sends the COMMIT certificate in place of 13 COMMITs | It saves about as many frames as waiting does. But it needs a new message and a choice of courier, who is dark along with the gateway's site |
| A gateway declines voted OUTCOMEs while they keep losing | About a fifth of the frames under stress, by arithmetic, for up to 15 ms of median. Not built |

My first version let every COMMIT wait that followed a locked OUTCOME. The longest wait in the dark run rose from 265 ms to 325: when
a view ends, too few members have locked its last blocks for a certificate, and their callers do wait for COMMITs. With those sent
promptly it is 277. A gateway also measured the ledger's delay, and timed its resends, by the COMMIT certificate. Both now go by the
first certificate, and the dark run's inquiries fell from 553 a second to 54.

The price: a small bank's index and receipts follow its answer up to 64 ms later, unless it asks. So ledgers of up to 64 banks keep the old ways.

## Frames for each bank

An idle bank that reads its feed exchanged about 260 frames a second with 13 members and 7 standbys, by arithmetic.

| Kind | Change |
|---|---|
| `Certified`, twice a second from every member | A COMMIT now stands in for it. Calm: 2,600 a second in all, for 26,000. Each holds nine statements for the gateway's witness, and a member wrote all thousand in one burst, ahead of results |
| Pings on idle lanes, over half of the 260 | A third as many. Release 3.0.0 hangs up after 3 s of silence, which allows no fewer |
| `Subscribe`, twice a second | Kept: it is also how a member knows for 2 s that a bank has a writer |
| Digests of results, once a second | Kept: it is how soon a gateway learns of a fork |
| `Holding`, 8 KB to the leader at every tick | Only the banks that moved. Calm: 9.4 MB/s at the leader became 2.3 |

## Lateness

A gateway whose callers had to wait for a later certificate asks for that kind at once, as it must. Having a late member ignore such wishes
would need a threshold. Instead a member writes what is awaited only after the results that are already in its queue. The later it is, the more statements share a frame.

After 200 ms without progress every gateway also asks for its chain. Each question read up to 8 MB of the log and decoded it, so 400 banks
that had missed 2 s of results were not served in 10 s (`MissedResultsTest`).

| Option | Verdict |
|---|---|
| Keep recent batches by bank, as feeds are | Nobody asks before the trouble, so every member would always keep 17 MB/s alive for seconds |
| **Keep the blocks that questions have read, each picked apart once** | Chosen: `OpenBlocks`. It costs nothing while nobody asks, and spares the reads for feeds, receipts and anchors too |
