# The main job after the gate, the new identity and the door

**The question.** The fixes of 3.0.0 made waits up to twice as long, and nobody saw it until the end. Did the gate, the new meanings of
`replayed` and `refused`, the door and the new compiler flags do the same?

**A false alarm.** On a machine that others were using, one run of each gave a worst bank's p99 of 71 ms for 3.0.0, and 90 to 151 ms for the new build.

**The measurement.** `up --accounts 15000000 --standbys 1 --watchers 1`, then `bench --rate 60000 --seconds 20`, on a 32-core AMD EPYC virtual machine that ran
nothing else. The builds took turns. The new one was e34f76b5, which still had the [niceness](who-gets-the-cores.md) that was then taken out.

| Build | Median, ms | Worst bank's p99, ms | Longest, ms | CPU-seconds of the whole run |
|---|---|---|---|---|
| 34e722cc | 30.9, 17.7, 15.5 | 77.6, 47.5, 34.9 | 117, 91, 76 | 1,147, 1,096, 1,114 |
| e34f76b5 | 22.1, 17.0, 17.0 | 52.6, 34.2, 30.7 | 77, 57, 51 | 1,045, 1,097, 1,097 |

No answer was wrong or missing. The host withheld 175 and 69 CPU-seconds in the first pair. The new build is no slower. The ranges overlap, so we claim no gain.

The same load found nothing wrong on a ledger that 34e722cc had founded and loaded, both before and after its switch to version 3.
