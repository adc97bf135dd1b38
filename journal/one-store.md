# One store and one reader for each bank

## The problem

Release 5.0.0 had three RocksDBs beside a bank's ids, three readers of its feed, and a file for each message. Each had its own rule for damage, and two of
those rules lost data. The index of credits had no backup. A wiped gateway with a million credits was healthy after 2 s and took no offer for 11 s more, which
is days after a year. That index was also the largest thing on the disk.

## The store

| Question | Options | Chosen, and why |
|---|---|---|
| One position | All views follow from height 1. Or each has a cursor, and those that meet read together | The second. Days begin at the first report and holds are read backwards, so the first would make a bank that only wants a statement read all history, and would stall its reports behind a rebuild of its credits. Views that have caught up have one position, written in one batch |
| A log | Log everything. Or log only what no feed has | The second. RocksDB takes a cut list of files for a torn write, and would replay a later position over rows that it has forgotten |
| A failed call | Reopen under the caller. Or end the *opening* | The second. A reader whose unsaved rows were lost would otherwise write above a hole |
| Messages among damaged files | Read the damaged database. Or read its files one by one | The second, which needs no list of files. A reader of single files sees no deletions, so a message's end is a row of its own that wins, and each mark has a number. Any union of copies is then right, from backups too |
| A sync | On the store's thread. Or on another | Another, shared by all who wait. A slow disk would otherwise delay every offer's look-up |
| A rejection | In its id's row of credits. Or in a table of its own | Its own. The two are joined when they are read, so the order in which they came cannot matter |

## Backups

The ids keep their folder and their format, since a 5.0.0 twin sweeps that folder. The store has two more *series* in the same code.

| Question | Options | Chosen, and why |
|---|---|---|
| A return that needs a second disk now | A whole backup. An object for each message, as before. Or a series for the messages and the mark alone | The series. A whole backup would put a flush on each return, and could be behind an upload that takes hours |
| The key | The payment key, or the salt secret | The salt. It outlives a rotation, which would otherwise store terabytes again. A piece's name is a keyed hash of its content and gives its key, so equal pieces are still stored once |
| Trust | The payment key's signature, or the secret alone | The signature for the tables, since a forged credit could be returned. The secret for the messages, since a lost site may well be followed by a new key |
| Whose mark | Any gateway's, or only its own | Its own, known by its folder's path and its `spare` setting. [An earlier note](bugs/marks-that-hid-credits.md) found every mark true of the whole bank, but that assumes that one system polls both gateways. The price is that a new spare tells the bank's whole history again. It holds about 1,000 of those at a time, so that new outcomes pass |
| A backup by hand | All in series, or only the store | Only the store. The ids keep the folder that earlier releases wrote and read, and which needs no key |

A store replaces only the backups that it descends from, and [takes in the parties of the others](bugs/parties-left-in-a-backup.md).

## What it costs

Bytes for one paid pacs.008 with a UETR, a `TxId` and an `EndToEndId`, on real processes. Each column is one run of about 30,000 payments.

| | 5.0.0 | Now |
|---|---|---|
| The payer's credits | 138 | 28 |
| The payee's credits, names and parties | 431 | 237 |
| Both banks' ids, whose layout is unchanged | 269 | 306 |

So the store has under half of what it had, and the whole has 571 bytes for 838. **The goal of a third is missed,** and the ids alone are above it. The rows leave out the
ref, which follows from the seal, and a name's row leaves out the seal. They use varints and Zstandard. These changes were not measured one by one.

`StoreCosts` writes 3 million such payments in pages of 150, without the feed. These are CPU times on a crowded machine, from one run.

| µs for each payment | First 600,000 | Last 600,000 |
|---|---|---|
| The offer's look-up | 5.4 | 9.7 |
| The credit and its name, with a second look-up | 10.1 | 13.0 |
| The parties | 5.4 | 5.6 |
| Flushes, merges and the JVM's own threads | 12.6 | 12.1 |

At 15,000 a second that is 0.6 of a core, of which 0.4 is the store's thread. A wiped gateway with a million credits showed its first offer 0.5 s after it was healthy.

## Wrong guesses

**`multiGet` was to be the gain.** RocksDB's `multiGetAsList` reports a row that fails its checksum as absent (its issue 12741). A damaged credit would then be paid again.
`multiGetByteBuffers` has the statuses, and builds an object for each. These are µs for a missing key among 2.1 million in seven files.

| Keys at once | `get` | `multiGetAsList` | `multiGetByteBuffers` |
|---|---|---|---|
| 8 | 8.2 | 7.1 | 8.0 |
| 150 | 9.1 | 5.4 | 7.3 |
| 150, of a table with no file | 0.4 | 0.4 | 1.2 |

A look-up reads two tables, of which one is nearly empty, so the safe batch would gain about a tenth. The store uses `get`. The cost is about 1.2 µs for each file's
partitioned filter. A filter in front of all files, as the ids have, is the next step if it matters.

**Deleting the old mark after the migration** looked tidy. But release 5.0.0 takes a missing mark for "all but ten minutes is acknowledged", so going back would have lost
credits. The file stays, and a new folder gets one.

**The messages were left for 5.0.0 when the gateway closed.** Its tests passed, and a run with both real releases showed none after going back: on SIGTERM a gateway hands
over and ends, and closes nothing. The planned stop now asks for them, at its beginning and again at its end.

**An opening left its tidying to another thread.** A test that copied the folder then failed now and then. It is done before the opening returns.

## Left for later

Trimming, and a ceremony that scans no credits, came with [the horizon](message-horizon.md). Damage to a day's table restores the
whole store.
