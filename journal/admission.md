# What a process accepts from its peers

## The problem

A review of the first release stopped the ledger with no key at all: seven watchers' addresses passed members' calls on to
other members, each of which took the call for the newest and closed the real connection. It also took 88% of a storage
loop with 50 forged votes a second. Both came from acting before checking. And the bounds that did exist were ten separate
inventions, five rate limiters and five queue bounds, of which none bounded a wait in time and one took turns.

## One bucket and one mailbox

The bucket keeps one number, the time at which it will be full. It lets work pass while any token is left and then runs
into debt, because a read's cost is known only afterwards.

| How the mailbox could take turns | Verdict |
|---|---|
| First come, first served, as before | A vote waits behind another sender's whole share, 1,024 messages |
| One task of each sender in turn | A sender of 512 KiB batches gets thousands of times a voter's bytes |
| By start tags | Idle senders must be forgotten, and then two that come and go hold the virtual time still and starve a third. Rejected on paper; `MailboxTest` holds the case |
| By finish tags (self-clocked fair queueing) | Chosen. An idle sender's tag is never ahead of the clock, so forgetting it loses nothing |

The transport used to charge every post to the connection being delivered, through a thread-local, and stop reading. That
never lost a message, but the simulator did not have it and it missed every second hop. It had also been hiding that a
576 KiB header weighed 16 KiB in the ordering loop's intake. One user needed it: a witness must not drop a member's vote
that ordering counts. Now the whole process ignores a member whose share at the witness is full.

A wrong guess: that a fixed 512 KiB would do for the witness's other peers, in place of a pool. `WitnessTest`'s flood of
3,000 votes then hid the pair behind it. The share now shrinks only when 8 MiB wait in all.

## Connections

Checking the callee's key before the hello is the whole cure for the relay. Naming callee and lane in the hello is a second
lock. Looking for its siblings found four more:

- Strangers' handshakes, and all watchers' traffic, ran on the threads that carry votes, chosen by bytes sent in the clear.
- Each dial-in started another chain of retry timers beside the old one.
- The bounds were for each connection. By arithmetic, 40 watchers could hold 2.5 GB half read, and the banks' gateways
  more than that unsent. A reservation for large frames would let liars hold the queue, so the largest holder is cut off.
- The oldest unauthenticated connection made room, whoever had filled it.

Backing off everywhere would slow the return of service. So an attempt that nothing answers, which costs a packet, stays at
four a second, and only handshakes that lead nowhere back off to 2 s.

`testkit/drills/relays` ran seven members and 30 banks at 20,000 transfers/s on 12 cores, in spans of 10 s. The machine's
other cores were overloaded, and the JVMs were still warming, so the calm figures are high and fall. One run:

| Span | Hostile calls | Failed payments | Worst bank's p99, median of the seconds |
|---|---|---|---|
| Calm | | 0 | 272 ms |
| Seven relays | 1,505 | 0 | 277 ms |
| Calm | | 0 | 238 ms |
| Handshakes | 968 | 0 | 210 ms |
| Calm | | 0 | 146 ms |
| Seven relays | 2,649 | 0 | 158 ms |
| Calm | | 0 | 117 ms |

The handshake flood reached a seventh of its rate, since the drill was short of CPU, so it did not test the limit of 250 a
second. A shorter, untimed run at 2,000 transfers/s on six shared cores lost 11,185 payments on the first release, and none
on this build. The changes were not measured one by one.

## Reads of old blocks

The review's test, with a log of 2.2 GB in the page cache and 50 messages a second for 15 s, one run each on a busy machine:

| | Reads | Share of the storage loop |
|---|---|---|
| Forged votes, first release (the review's figure) | About 750 | 88% |
| Forged votes, now | 0 | 0% |
| Digests of forgotten heights, which need no signature | 381 | 4.2% |

The first step is the signature check alone. The last row has two changes in it: a cold read skips records by their lengths,
and reads are charged by the time that they took. Charging by count would not hold on a slow disk, so no stored index of an
extent was added.

A wrong step: reading only for COMMITs. A restarted node then passed true old votes on as strays, its own among them, and
`SigningAndRestartTest` took that for a new vote. Any genuine statement now earns a read, within its signer's allowance.

## What halts the ledger

| Rule | Verdict |
|---|---|
| f+1 proofs of any one epoch, as released | Three cheats, replaced one by one, halt it, by dating their votes to epoch 1 |
| f+1 `two_results` at one height | The same three can sign those |
| f+1 proofs against those in office, and no more | A real fork whose branches have each replaced a liar goes on |
| That, or two conflicting certificates | Chosen |

Witnesses had relied on proofs to carry a fork, and stopped looking at a seat once it was proved. So forkers could have
had themselves proved of something harmless first. A fork is now evidence of its own, found among all signatures. Branches
in different epochs share no place to compare, so the end of an epoch with over f cheats is reported each second.

## Late votes

Keeping every vote would take about 0.9 MB/s at 230 blocks a second, and any pruning would only move the limit. But a block
now commits to its view's earlier blocks, so a signer's highest vote in a view conflicts with any lower one off that chain.
Members keep those: at most 14 a view, about 3 MB a day. The same path proves a stray vote that never had a counterpart.

We did not make an exhausted allowance a complaint. Anyone can use up an honest member's by replaying its old votes, and a
flood shown to one member would earn one complaint, which unseats nobody.

## Certificates with no signatures

Allowing them only where the chain's handover is a restart would bring back the bug of seed 925: a node that holds the
certified end must accept the restart's form of it. So the rule is that some restart in the chain ordered that commit. The
release wrote receipts with the certified handover and no signatures, and those are truly proved, so verifiers of files
take the handover's word. The TypeScript verifier, which reads only files, already did exactly that.
