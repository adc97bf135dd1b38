# What running the manual found

The ceremonies and governance had unit tests and one live test with four banks. We wrote two drills that use only the
commands of `docs/operations.md`, in a folder for each bank, and went through the rest by hand.

## A bank that joined was only half known

`submit` checked a file's banks against the genesis, so every row that paid a later bank was `invalid`. A gateway built its
ISO directory from the roster that it started with: after a restart it would reject a pacs.008 to the new bank with
`CNOR`, or refuse to start if `directory.csv` named it.

| Option | Why not |
|---|---|
| Have every bank refresh `roster.json` after each admission | Thirty manual steps, and a forgotten one rejects payments |
| Let the gateway judge the bank, and drop the check in `submit` | `--dry-run` would no longer say what the ledger cannot take |
| **Keep banks by name in the directory, and resolve them against the live roster; `submit` asks its own nodes** | Chosen |

## The restart ceremony could not follow a fork

The manual said to leave out the reports of the other branch. But a plan needs reports from more than two thirds of all
banks, and a bank signs only a plan that holds its own report. With the honest banks split, neither branch has that many.

| Option | Why not |
|---|---|
| Let the plan ignore conflicting reports | A bank would sign away its certificates without having said so |
| A lower threshold after a fork | Both branches could restart |
| **A bank reports again, with nothing: `--abandon-branch`** | Chosen. It is that bank's own act, and its data is kept as a record |

The default committee also seated the cheats: a halt comes before the ledger can convict them, so the roster still showed
them in good standing. The plan now consults the node's proofs, both when it is drawn up and when it is signed.

## A spare gateway's keys

A rotation revoked the old key at once, which cut off a spare on another machine. Sending the private key to the spare
over HTTP would have made the bank's token as strong as its keys. `--keep-old` leaves both keys in force until the bank
has copied the file.

## Smaller things

- There was no way to stop one process, which a rolling restart needs.
- `bank move` left the node listening on its old port. Peers redial as soon as they execute the act, so the node may never
  hear of it; it now switches on trial and goes back on failure, as a key rotation does.
- `day close` failed for every bank that voted after the threshold, and `day positions` failed in a real bank's folder,
  whose one position does not sum to zero.
- A node that stopped at a switch of rules showed only as `DOWN`, and one at the wrong address blamed the others' silence.
- The directory had a CSV reader of its own, which took only commas.

## The drill's runs

| Machine | Steps | Result |
|---|---|---|
| 32 cores, load average 80 to 225 | Up to the rolling restart, then stopped for time | 6,226,792 applied, none refused |
| The same, 100 to 165 | Without the rolling restart and the new and moved nodes | **Failed**: 10,010 refused, then applied |
| The same, 125 to 190 | The same | **Failed**: 33,176 refused, then applied |
| 32 cores, idle | All | 2,458,456 applied, none refused |

The second failure's refusals all came in the load's first five seconds, before any maintenance: 20,000 a second met
members that had started moments before and were starved of CPU, and they changed leader three times in 1.5 s. The first
run did not record when it was refused, but its logs show the same changes of leader at the same point. Nothing was lost in
either.

We then gave [cold leaders more time](crowded-restart.md), and ran the whole drill, with its 19 processes, on each of two
8-core machines. **Both failed**: 97,812 and 154,726 transfers were refused and then applied, and the longest waits were 25 and
55 s. Every refusal came in the load's first 19 or 28 s, and the leader changed about seven times then. We have no run of the
earlier build on such a machine. We put it down to a starved machine.

## The cold start was a bug

We cut the drill down to its first twelve seconds, on eight Zen 5 cores, and took each thread's CPU time. Compilers had 40%, as we
expected. But the threads that read batches had up to 6.8 s, a third of it in the kernel, where they need 1.2.

| Change | Longest wait, s | Refused |
|---|---|---|
| None | 19.7, 18.5, 4.2 | 142,714, 155,298, 14,872 |
| The optimising compiler waits longer | 4.3 | 18,590 |
| The same, with no heap touched; with less inlining | 18.7; 3.5 | 145,002; 20,306 |
| No vector hashing | 0.6, 0.4 | None |
| **Vector hashing only once it is compiled** (`b13fdf6`) | 1.1, 1.0, 0.4 | None |

A profile of those threads showed interpreted vector code. We guessed that the JVM had thrown the compiled code away, but its
log showed that there had never been any. A node [races](execution.md#hashing-sixteen-messages-at-once) the vectors against the
JDK's digest before it uses them. In the first race both are interpreted, and sixteen lanes win. The race then rested for 10 s, so
nothing warmed the code until real batches did. All seven members had logged that win seconds before anything was compiled.

A win now also needs a time that only compiled code achieves, and a winner races again every 250 ms. The true win comes after 0.5
to 1.1 s on an idle machine. We had seen this bug twice and explained it away: as a [stall when vectors were put off, and slower
loading when they were not](crowded-restart.md#wrong-guesses). And "won within a second" had seemed good news.

The whole drill on those eight cores went from 62,062 refused and a longest wait of 8.9 s to 4,862 and 1.6 s. **That is still a
failure.** All were refused as `overloaded` in the first two seconds, while fourteen cold JVMs that each take the machine for their own
were compiling.

## The slowest command

`submit` of a million rows from one bank is the slowest ([figures](operating-figures.md#how-long-commands-take)). Requests
grew from 5,000 rows to 16,384, the next is encoded while one is in flight, and answers are parsed without a tree. On a busy
machine that took it from 12.9 s to between 10.4 and 13.7 s, which is within the noise; the command's own CPU time went from
14.9 to 13.3 s, and `account open` from 13.6 to 11.2 s. We had guessed that the client was the cost. A profile of the
gateway has no peak: parsing, hashing, ordering and answering each take a share, one after the other.

Two requests in flight would overlap them. But the first may be refused while the second is taken, and a later row would
then overtake an earlier one. That needs a way to tell the gateway that one request follows another, which we did not build.
