# How the benchmark checks a million transfers a second

## The problem

`bench` must time every transfer, check every outcome, and not be the bottleneck at 2,000,000/s. An outcome depends on
what other banks paid in before it, so the check needs all banks' transfers in their certified order, also when the
banks run on different hosts. A minute at 1,000,000/s is 60 million transfers: at 40 bytes each, 2.4 GB to keep and move.

## What was chosen

**Transfers are recomputed, not kept.** Each is a pure function of the seed, its bank and its sequence number, and so is
its due time. The record holds only runs: "these 80 consecutive transfers were applied at this height from this index,
and were answered at this time". Waits, percentiles and the model were at first all worked out afterwards.

Measured with a stand-in for the gateway that answers at once, 15 million accounts and 2,000,000/s, on a 32-core
machine that other work kept at a load average of 130:

| What | Result |
|---|---|
| CPU to generate, pack and record | 0.63 cores |
| Lateness from the 1 ms tick, which counts as wait | p50 0.63 ms; p99 9 ms on that busy machine |
| The record of 16 s, 6 of them warm-up | 941,000 runs, 29 MB |
| Percentiles for all banks and the timeline | 1.3 s |

This costs two approximations. Arrivals are not Poisson: each transfer falls at a random point of its own slice of
time, which is smoother, so bursts have to be asked for with `--schedule`. And Zipf ranks come from inverting the
integral of the curve, since a sampler that retries has no fixed number of draws.

**Hosts meet over the network.** The first plan was a result file from each host and a command that merges them. But the
check also needs every balance before and after the run, which is some 300 MB of CSV for 15 million accounts once earlier
runs have moved money. So one host exports the balances, starts the others and collects their records. That also gives
a common start without trusting clocks.

**The SDK runs the cluster's own gateways.** A bank has one writer, so a benchmark with gateways of its own would depose
the running ones, and would first have to index each bank's whole history. `bench` stops the gateway processes and
hosts the same gateways on the same data, with their HTTP servers, so that other callers keep working.

**Other people's payments.** A payment that the benchmark did not make looks like a wrong balance. Listing every
transfer from a node explains it, but takes about as long as the run. So that is a second pass, made only when the first
finds a difference. In a run at 20,000/s with payments from a second client, three members killed and then every
process, the first pass found differences and the second none.

## A thousand banks

With 300 banks at 200,000/s the check had not finished after 220 s. That run was not profiled, and three causes were read
from the code. Each request left an object, and a request is what one bank has due in 250 µs. The first transfer of each
was sent again, one bank after another. And an export took four arrays of 8 bytes an account.

| Change | Gain |
|---|---|
| Each host counts its waits as the answers come | The record needs no times. It costs 0.05 of a core at 200,000/s |
| Answers that continue each other are joined, and packed by height | 12 million transfers are 1.45 million stretches, in 14 MB |
| Both ends of each stretch are confirmed, 32 requests at once | 1.9 million resends a minute. The first alone would miss a joined stretch that was split between blocks |
| Accounts as runs of keys, and balances as packed differences | One array of 8 bytes an account, and only during the replay |
| Other threads work out the transfers, a few pages ahead | A minute's replay with 100 million accounts took 10.7 s, on four threads without huge pages |
| No search for each balance when both exports have the same accounts | 5.5 s, with eight threads and the benchmark's own JVM flags, so not by itself |
| Those threads also find the slots, and pass numbers in place of objects | 2.8 s, and 25 s for ten minutes |

The times are single runs with made-up answers, on a busy machine. Whole runs of `testkit/drills/sites` on 32 quiet
cores, from the end of the load until every `bench` had ended: 7 s after 20 s of 200,000/s from 100 banks with 15 million
accounts, and 34 s after 15 s of 20,000/s from 1,000 banks with their feeds and 100 million accounts. The second
overloaded the machine, and includes an export of over 2 GB and closing 1,000 gateways.

Joining made the check weaker: two requests that had changed places inside a stretch passed. Early answers are now joined
only where the feeds show their places. Without feeds each request is confirmed again, which has not been timed.

Replaying during the run would make the check's time and memory independent of the run's length. It was not built: the
hosts would have to stream their answers to one, across the very network that a drill is cutting.

**Feeds are checked by digest.** A minute has 24 million entries. Each bank folds its own into 64 bits, and the replay
does the same. So all hosts must read to one height, and meet once more to agree on it. The closing export starts then.

**Connections of their own** are a property of the gateways' host, `meridian.ownConnections`, and no setting, since no
operator would want it. Banks still share threads and checks of signatures, so it shows the nodes' cost and not the banks'.

**Distances.** The kernel had no netem. A delay line for each host, on a tun device, took 1.5 cores for ten hosts with a
tick of 250 µs and hardly any load. With 500 µs twelve take that at 200,000/s, and 3.4 with 1,000 banks' own connections.

## Wrong guesses

- The benchmark's JVM first took 3% of the machine's memory at start and could grow to 60%. On a 128 GB machine a 5 s run
  then took 49 s, 24 of them in the kernel, and ZGC printed a warning in front of the JSON. The heap now has a fixed
  size, and the JVM's warnings go to standard error.
- A test of replayed batches signed its next batch on the head that it had just made. It never applied: the bank's real
  gateway had seen a batch that it did not sign and opened anew, as it should.
- The drill first started the liar with `meridian drill`. Beside 13 busy members that outlasted the leader's turn of 1.5 s.
