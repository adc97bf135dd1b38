# What a frame of letters costs

Busy gateways used to send letters on a tick of 24 ms. The less they gather, the more of the frames between 870 pairs of banks hold one letter. What a frame costs is then paid twice for each payment: once for the offer and once for the verdict.
In the profile of the drill at 10,000 payments a second, with the tick, the post took 6.0% of the gateways' 1.16 ms. Signatures on verdicts were 1.6 of those points, and the cipher 0.9.
With the changes below and without the naps, it took 7.0% of 1.15 ms, with 2.1 points for signatures and 0.9 for the cipher. So these changes paid for only a part of what less gathering cost.

## One connection for a process's letters

The banks of a process shared their connections for votes and batches, but each had its own to every relay. So each frame was written and read alone, at the gateway and again at the relay. They now share those too. Nodes needed no change, since they take streams on any lane.

These are samples of a 10 s profile of one process with eight banks at 2,500 payments a second, while gateways still napped. The naps' length followed the machine's load, so the runs differ in how much gathered, and the median wait shows that.

| Connections for letters | Median wait, ms | Gateway, in writing to nodes | A standby's thread for bulk |
|---|---|---|---|
| One for each bank | 286, 288 and 312 | 441, 507 and 587 | 706, 764 and 911 |
| One for each bank | 190 | 676 | 1,046 |
| Shared | 220 | 500 | 562 |

That is one run with shared connections, which also had the changes below, against four of builds that differed in other parts. It shows that a relay pays less. At the gateway the gain is within the runs' spread.

**The price.** A large bank's burst shares a socket with its neighbours' letters. When the socket is full, the shortest queue is written first.

## The cipher

We guessed that setting up a key was the cost, and that ciphers should be cached. They already were, two for each line, and that was the cost: a line's cipher has left the CPU's caches by its next frame.
These are µs to seal and to open 2.2 KB under one of 450 keys, with 200 KB of other memory touched between any two calls. Each is the mean of 12,000.

| Cipher | Seal | Open |
|---|---|---|
| Native, two for each line | 3.1 | 2.6 |
| Native, two for all of a gateway's lines (chosen) | 2.3 | 2.2 |
| The JDK's, two for each line | 4.1 | 3.4 |
| The JDK's, two for all | 3.9 | 3.8 |

## Receipts

A receipt rides with the next letter on its line. If none had left by the next tick of 50 ms, it got a frame of its own, after 25 ms on average. It now waits for the tick after that.
By arithmetic on the drill's shares, the verdicts that need such a frame fall from about 35% to about 20%. That was not measured. A longer wait would save a little more, but the sender gives up after 250 ms, and the longest way through a relay takes 130 ms there and back.

## The tick

The post looked at every line 20 times a second, which was 4.2% of idle gateways' CPU. It now passes over a bank with nothing under way, except twice a second and when the roster changes.
In the runs above, the tick with its receipts fell from between 69 and 80 samples to 53.

## What was left

| Idea | Why not |
|---|---|
| Check verdicts' signatures in batches | A batch is checked with the cofactor, and [our rule of validity](../protocol/src/main/java/meridian/protocol/crypto/Ed25519.java) is without. No library that we use offers it |
| Pay on the line's word, and check the signature later or never | The payer could then have paid with no proof of the acceptance that it can show to others |
| Check a stamp once for all banks of a process | It already was |
| Pass letters and stamps between the banks of one process with no relay and no check | It would save a quarter of the drill's letters, and nothing for a bank that runs its own gateway |
| Seal a frame straight into its parcel | It saves two arrays of 2 KB, and spells the parcel's format a second time |

So a verdict that leaves alone costs one signature and one check, and only gathering verdicts makes that less.

**The way of a letter** was not changed. A reading of a line and a relay found no wait but that for departure, and [an offer takes 18 ms](where-the-time-goes.md) from its call to its payee at 100 payments a second.
Two banks in a site that has no standby do go through another site, which costs their payment 40 ms. A standby in every site cures that.
