# Statements that name their payments

## The problem

A model that played a bank fed a camt.053 of 5.0.0 to four importers. AqBanking found no account and no reference, and ofxstatement and iso20022.js failed. The statement had only what the ledger has: no IBAN, servicer, `EndToEndId` or text, and a return looked like a payment.

The record of payments now has the texts. But a text can come late or be deleted, and a directory can be reloaded, while a report's id must never stand for two contents.

## The id

| Way | Why not, or why |
|---|---|
| Keep the id, and call texts no part of the contents | A receiver that drops duplicates would keep the copy without texts |
| A flag for "all texts are there" | Two copies can lack different texts, and the directory is not covered |
| Refuse until every text is there | Some never come |
| Hash in one pass, and read the texts again in a second | A text can come or go between the passes, and the store can fail after the first byte |
| Write the whole XML to a file, and patch the ids in | It needs about 1.6 KB of disk an entry |
| **Read the details once into a temporary file, and end each id in their digest** | Chosen. The part before the digest stays the same, so a receiver can see that two copies have the same entries |

The record's `rowsOf` took a list of entries and gave a list of rows, which with messages of up to 224 KB bounds no memory. It also found a row by its position alone, which a restart ceremony can give to another payment. `rowsThrough` waits once, gives one row at a time, and compares each with its entry.

Asking the record begins it, and makes the bank one that uses messages. So a statement asks only if the record has begun, or if an entry's seal says that its payee was asked.

## Accounts

Most banks' statements put the message's IBAN into `DbtrAcct`. Here that element has always been the proven account, and another bank's text must not be able to change it. So it has the IBAN only if the directory gives that to the proven account, and otherwise the stated account is a proprietary reference and part of the label. The cost is that an importer shows `B02-1` as the other account when that bank has a settlement account.

The directory's index has only hashes, so it cannot give an account's IBAN. Adding the reverse would take three more slots a row, by arithmetic, at every gateway. `AccountIbans` reads the files on a bank's first camt after a reload instead, into a table in a temporary file. With a million rows that took 13 s of the process's CPU, once, and the next report took 0.3 s.

`Acct/Id` is a choice, so an account with an IBAN loses its `Othr/Id`. A program that read the ledger's spelling there must read `Acct/Nm` for such an account.

## Importers

Each read one camt.053 with a payment, its return, a credit with a structured reference and a plain transfer.

| Importer | Result |
|---|---|
| AqBanking 6.5.3, Debian's package | The IBAN, the BIC, both balances, and all four entries with their amounts, codes and `EndToEndId`. Its profile for camt.053 seeks parties and `RmtInf` directly under `Ntry`, where no version has them. It does show `AddtlNtryInf`, which is why entries have that label. Its profile for camt.052 finds the other IBAN and the text |
| iso20022.js 0.0.15, from npm | The IBAN, the servicer, both balances, and all four entries with `MsgId`, both accounts and agents, the text, and the return's reason and label. It knows no `BICFI`, and its code fails on an agent that has no `Othr/Id` either, so every agent has one. It seeks names where versions before 7 had them, and has no field for `EndToEndId` or `Strd` |
| Prowide ISO 20022 SRU2025-10.3.4, from Maven Central | It read the camt.052, 053 and 054, and wrote each back with every value unchanged |

ofxstatement and Odoo's importer were not run, since PyPI cannot be reached from the machine. ofxstatement failed earlier on the time in `ValDt`, which 5.0.0 documents and which stays. It probably still fails.

A statement of 66,977 entries from the benchmark's eight dialects passed `xmllint` against the official schema.

## Cost

This is the gateway process's CPU for one whole camt.053 of a bank with 10,000 accounts, on a crowded machine. The old and the new build took turns on the same data, twice, with three requests each. The table leaves out each first request, which also compiles the code, and was measured before entries got their label.

| Day | Before | After | After, for 100,000 entries |
|---|---|---|---|
| 188,057 plain transfers | 1.1 to 1.6 s, 92 MB | 2.0 to 3.9 s, 139 MB | 1.0 to 2.1 s, from 0.6 to 0.9 s |
| 66,977 entries with messages | 1.0 to 1.4 s, 46 MB | 13.1 to 15.9 s, 111 MB | 19 to 24 s, from 1.4 to 2.1 s |

The first requests took 1.4 to 3.4 s before, and 4.5 to 22.9 s after. The day of messages was meant to have 100,000 entries, but the machine was too busy for the benchmark to pay that many.

So an entry with a text at first cost about 0.2 ms, nearly all before the first byte. Of 14 samples of the stack, 5 were inflating chunks of texts, and 5 were parsing. A report goes by account, and texts are stored by time, so a bank with many accounts inflates a chunk for most entries.

### Reading the texts in the ledger's order

`TextsByTime` takes 50,000 entries at a time, fetches their texts in the ledger's order, and puts them back through a temporary file. `Pacs008.keepOnly` parses a stored message's elements without reading and hashing its payment again.

This is the CPU of the thread that prepares a camt.053 of 28,594 messages over 990 accounts, up to its first byte. Each variant had a new process and four requests on the same data, on a crowded machine. There was time for only one round. All gave the same `MsgId`.

| Variant | Seconds, in the order of the requests |
|---|---|
| Before | 9.7, 7.7, 7.0, 7.0 |
| Only the order | 3.1, 2.1, 1.8, 1.2 |
| Only the parser | 6.8, 7.2, 6.8, 6.8 |
| Both | 1.9, 1.2, 1.6, 1.3 |

So an entry takes about 50 µs where it took 250. The order is nearly all of that, and the parser's gain is within the noise. A profile had shown parsing as the larger part, but it seldom samples native code such as the inflater. A day of many times 50,000 entries will gain less, since each batch inflates most chunks again. That was not measured.
