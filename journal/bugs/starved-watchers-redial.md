# Starved watchers lost their links again and again

**Found by** a model-run test with all 54 nodes on 8 and 12 cores.

**How it showed.** A watcher was still behind a minute after a light load, and its links kept failing as `silent` or `closed`.

**Cause.** Watchers give way to the other processes of their host, so each of forty gets a sixteenth of a core, and its threads do not run for seconds. Peers took 3 s
of silence for a dead link. Each new handshake cost the watcher more of what it lacked, and each loss of its source made it look for another.

**Fix.** That limit is for links that payments wait for. A link with a watcher at either end is now kept through 20 s of silence.

| 54 nodes on eight cores, 500 transfers a second for 50 s; one run each | Links lost as `silent` | `up`, s | Worst lag 30 s after the load | 40 s after |
|---|---|---|---|---|
| Before | 5,506 | 96 | 81 s | 61 s |
| After | 3 | 72 | 0.3 s | 0.2 s |

**Test.** `DeliveryTest.aStarvedWatcherKeepsItsConnectionThroughASilenceThatCostsAMemberTwo`.

**Cost.** A watcher's link that dies with no reset is replaced after 20 s, unless its peer restarts and dials in first.

**What remains** is a lack of CPU. The idle cluster takes six of those eight cores. During the load the watchers get 2.5 between them, and their audits fell behind by
0.9 s each second, with the fix as without.
