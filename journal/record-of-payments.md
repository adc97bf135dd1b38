# The record of payments

## The problem

A trial of 5.0.0 could not find a payment by anything that a customer knows, and a status request needed a token that can empty the bank. The least correct sender and
receiver had 89 lines, and the receiver had twelve duties. The whole path of a payment sent and one received is to cost 0.3 ms, at 15,000 a second each way. So a row had 40 µs.

## Facts and rows

A status changes, and two gateways cannot merge what changes. So only *facts* are stored for good and [mirrored](mirror.md): a text, a rejection with its height and its number of
ceremonies, and two notes about a late text. A *row* joins the facts of one direction and `ref` with the feed. The join gives the same row in any order and however often, so
replay is the one cure for a crash, damage, a restore and a new twin.

| Question | Options | Chosen, and why |
|---|---|---|
| When to join | At each read, or once when writing | Writing. At a read, `PDNG` is the lack of a row in another index, and the cursor would need a search for each outcome |
| Which thread | The store's, the mirror's or its own | Its own. The store's answers each offer's look-up, and a page of the inbox waits for the mirror's |
| A new text | Write its row as pending. Or hold it in memory for 10 s | Hold it. Most rows are then written once, and the index has few entries that are stale |
| A row's key | A number in the order of arrival. Or its time and its place in the feed | The second. Both gateways then have one order, so a page and a cursor are good at either, and the cursor is a plain scan |
| A text before its offer is handed out | Write it within 20 ms. Or let the page wait for the write | Wait, with no sync and for at most 500 ms. Otherwise each `kill -9` under load leaves accepted credits with no message, and every receiver must store offers after all |

## The index

Each row has about 17 terms. A segment takes 32,767 rows, sorts their terms into 1,024 buckets by counting, and writes one key for each bucket. The key begins with the bucket, so
RocksDB's merges put one bucket of all of a day's segments side by side, and a search is one short scan for each term. A term of over 512 rows of a segment is a bit set. What the index
finds is checked against the row, so nothing is ever deleted from it. One table has random keys, from a row's name to its key.

## What it costs

`RecordCosts` notes offers in pages of 500, on a real store and mirror with no twin, and ends each 1,000 offers later. One in a hundred is rejected. These are CPU times in µs for each row, from
single runs on a machine of 32 cores with a load of 50 to 100. The last column includes the JVM's own threads.

| Rows so far | Text | The note, on the payment's path | The row and its index | The mirror, flushes and merges | Bytes |
|---|---|---|---|---|---|
| 0.3 million, while the JIT works | 1.2 KB | 3.2 | 16.6 | 40.4 | 454 |
| 0.6 to 1.5 million | 1.2 KB | 2.4 to 2.7 | 14.9 to 19.0 | 16.2 to 26.0 | 456 |
| 2 million | No XML | 1.3 | 16.5 | 16.7 | 345 |
| 10 million | No XML | 1.2 | 22.8 | 15.3 | 347 |

**So a row costs 36 to 48 µs, and the goal of 40 is about met at best.** The twin pays for its rows too. A profile has deflating first, and then the look for a row's name, at about 10 µs, which
grows with the number of files. The segments do not show in it. Ten random keys for each row, written alone into the same kind of table, took 26 and 32 µs for the first two quarters of a million.
A filter in memory in front of the names is the next step.

These are 41 searches of each kind among the 10 million, with the XML, for up to 50 rows, without HTTP. They are wall times in ms, at a load of about 100. The files were in the page cache.

| Search | Median | Worst |
|---|---|---|
| An `EndToEndId` | 11 | 69 |
| An identifier that no row has | 4 | 115 |
| An IBAN with over 50 rows | 37 | 114 |
| An amount and a bank | 7 | 21 |
| A bank and `RJCT` | 17 | 40 |
| Five common terms that no row joins | 44 | 95 |
| `PDNG` | 1 | 14 |
| A time alone | 16 | 48 |

The two that took over 100 ms probably waited for a core. That was not checked on a quiet machine.

## The cursor

What is paid has a position that all gateways share. A rejection has none: it is in no feed, and a payee may hear of it late, from its payer or from its twin.

| Way | Why not, or what was chosen |
|---|---|
| By the height of the cancel | One that is heard of late lies below the cursor, and is skipped |
| A log of each gateway's own | At the other gateway, or after a restore, the only safe place to go on is the beginning |
| Follow the bank's own chain too | It gives the payer's rejections in order, and none of the payee's |
| **Number each where it is first noted, and let the cursor list the runs that it has had** | Nothing can be skipped, whatever the order. A run belongs to one process, so no old disk can give a number twice |

The price is a cursor that grows by 43 characters for each process that had a rejection. Above 32 runs, the oldest gap between two runs of one gateway was at first closed. That could
skip a rejection, so old runs are now [folded into a hash](bugs/record-unaware-of-gaps.md#the-cursor).

A credit whose text is missing holds the cursor for 2 s. A longer wait would let any bank delay all outcomes with one return that has no message. It is then told as `await_message`, and
that is noted as a fact, so that whichever gateway gets the text tells it again.

## Left out

Recalls have no row, since the ledger gives them no status. No search takes a range of amounts, a name or a part of an identifier.
