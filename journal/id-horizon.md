# A horizon for ids

A gateway keeps every id of its bank, in 49 bytes each. At 50,000 transfers a second that is 210 GB a day, and [its filter](old-gateway.md) wants 11 GB more memory each day. A bank should be able to forget old ids, provided that a forgotten one is refused and never paid again.

## The rule

An index has a *floor*. It holds every id of the chain that is not behind the floor, and an id behind the floor that it does not hold is `expired`. "Behind" follows from the id's own 128 bits: it is a UUID of version 7 whose time is earlier. So each id is either remembered or refused, whatever any clock or setting says. Those only choose when the floor rises. `model/horizon.py` holds in its 3,364 states, and breaks under each of eight weakenings.

| Case | What goes wrong with the obvious design | This design |
|---|---|---|
| Two gateways have different horizons, or one is lengthened, or a clock steps back | "Now less the horizon" falls, and forgotten ids look new | The floor is in the index's summary, and only rises |
| A clock jumps ahead | The floor passes the present, and the bank can never pay | It follows the earlier of the gateway's clock and the ledger's proven time |
| A caller stamps an id in the future | It is dropped with the day on which it was paid, while its stamp is still fresh | Ids are dropped by their stamps |
| A crash, or a restore | The ids are gone and the floor is of another moment | Both are in one write, and a lookup reads the floor after it has missed |
| A rebuild starts at the horizon's block | It misses an id paid earlier with a later stamp | It reads the whole chain, and drops as it goes |
| An id passes the floor while it is in flight | It is called expired, is not in the feed, is paid under a new id, and then applies | Only a writer in good standing says `expired`, after asking its open ids. Others say `unknown` |
| A release that knows no floor opens the folder or backup | It takes the index for complete | The summary has a new version, written only after the switch of the rules |
| A random UETR is sent again with a new creation time | It is forgotten and looks fresh, so it is paid twice | **An id without a time of its own is never forgotten** |
| An id only happens to look like version 7 | A new payment is refused | The product's own ids have versions 3, 4 and 8. Stamps before 2020 do not count, so of ids with 128 random bits one in 80,000 is refused, and only at a bank that has set a horizon |

## The answer

`unknown` has nearly the right meaning and needed no change to any client, but callers send it again for ever, and it holds up the rest of an ordered file. `conflict` and `invalid` tell a caller to use a new id, which would pay twice. So `expired` is a status of its own, which no program meets until its bank sets a horizon. In a pacs.002 it is `PDNG`.

## Dropping

The first design had an index for each day. That needs a marker and a checkpoint across several databases. But stamped ids already sort by their time, so each write now scans what has newly fallen behind the floor, and deletes the ranges between the few other ids there. No key changes, and ids from before the horizon was set go too.

Deleting alone frees nothing, since the index merges only runs of like size and would hardly ever reach its oldest. With a horizon, RocksDB also merges whatever is older than half of it. The log of hashes is cut to the length of the index, and the filter is built anew from the ids once half of what it holds is forgotten.

## What it does not give

A bank that pays by pacs.008 has random UETRs, and gains nothing. Keeping only their 8-byte hashes, and refusing a match, would keep the rule at a sixth of the disk. But it still grows, needs the same filter, and after a trillion ids refuses one new payment in 18 million.

It has been tried with half a million ids. The cost of a merge of terabytes beside a busy gateway is not known.

## What has no cure

**A paid id becomes `expired`.** To repeat its outcome the gateway must find it, and the only other record is the chain, which is ordered by height. An id's stamp does not bound the height at which it was paid, so finding it takes an index of all ids, which is what the bank asked to be rid of.

**One in 80,000 ids of 128 random bits is refused.** Such an id is, bit for bit, a UUID of version 7 with an old stamp. A gateway that has forgotten is in the same state whether or not that id was paid, so it cannot sign it. No UUID of another version is affected.

**A gateway whose index lacks blocks that every archive has lost never pays again.** Paying at least the ids that are stamped after those blocks looks safe, and is not: every release has signed ids with stamps in the future, as a caller with a wrong clock makes them, so the lost blocks may hold any id. A rule against future stamps would help only for blocks that are lost after it, and would refuse one random id in 64.

**The filter grows with random ids.** Telling a new id from n old ones without reading the disk takes at least a bit for each. The filter's memory is capped, so what grows beyond that is the time, and no answer changes.
