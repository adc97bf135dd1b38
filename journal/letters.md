# The way of a letter: its pace, its relay and its copies

In a burst, the largest bank sends and receives 15,000 offers of 2 KB a second, perhaps through one standby. Each change below was measured by itself.

## The pace

A node read a bank's bulk lane at 8 MiB a second, with 1 KiB more for each frame. That pace was older than the letters, so the relay's own share of 32 MiB could never be reached.

| Way | Verdict |
|---|---|
| Raise the pace at every node | No. A member's cores are for ordering, and it relays only 8 MiB for one sender anyway |
| Raise it at standbys, and follow the roster | Chosen. A standby that takes a seat is back at a member's pace with that roster |

A standby now reads 64 MiB a second of a bank. It relays as much for one sender, half as much for one pair of banks, and 256 MiB in all. The pace equals the sender's share, so an excess waits at its sender and is not dropped.

One gateway's network sent frames of four letters of 2.1 KB to one node over TLS on loopback, for three spans of 2 s after a first.

| Letters a second | Before | After |
|---|---|---|
| To a member | 3,554 to 3,558 | 3,554 to 3,558 |
| To a standby | 3,556 to 3,558 | 28,412 to 28,426 |

**The price.** Flooding banks can fill a standby's one thread for bulk, which also serves nodes that catch up. That was not timed.

## The relay

A line began at any standby. Between two sites, one in a third site makes the way twice as long.

| Way | Verdict |
|---|---|
| Go by the roster's sites | No. A gateway does not know its own, and a node need not name one |
| Each direction takes its own nearest relay | No. An end that sends only receipts never notices that they are lost, which is why it follows the other |
| Each end draws the line to a standby near itself, and the other follows | Chosen. It needs no new message, and an end of 5.0.0 follows too |

A gateway already calls on every relay twice a second, and now times the answers. If both ends have a near standby, the line moves between the two every few seconds, which costs nothing. A near relay that loses a frame is tried again after 10 s, then 20 s, and at most after 320 s.

In the simulator, eight banks in four sites that are 20 ms apart asked each other 3,000 questions. These are the round trips of three seeds, in ms.

| Standbys | Mean before | Mean after | p99 before | p99 after |
|---|---|---|---|---|
| 3, so one site has none | 28.6, 30.8, 32.1 | 20.1 in each | 45 | 41 |
| 7 | 22.5, 31.8, 32.0 | 18.7 in each | 45 | 25 |

**The price.** A relay that is near, or times its answers to seem so, gets more lines than before. It can delay their letters by up to 250 ms without being left, as any relay could.

## The copies

A gateway copied a letter six times on its way out and four times on its way in. Its lines now share their buffers, which leaves three and three. In the simulator a letter of 2.1 KB allocated 34.1 KB from one post to the other, with the simulated network, and now 25.5 KB.
Two more copies could go if a frame were sealed straight into its parcel. That would spell the parcel's format a second time, so it was not done.

## A ref's text

A ref was spelled by 34 divisions of a `BigInteger`, about nine times for each payment. In a hot loop one spelling took 8,944 bytes and 1.7 to 3.1 µs of CPU. It now takes 208 bytes and 0.33 µs.
