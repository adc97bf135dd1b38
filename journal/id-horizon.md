# A horizon for ids: a design, not built

A gateway keeps every id of its bank, in 49 bytes each. At 50,000 transfers a second that is 210 GB a day, and [its filter](old-gateway.md) wants 11 GB more memory each day. A bank should be able to forget old ids, provided that a forgotten one is refused and never paid again. None of what follows has been modelled or tested.

## The rule

An index has a *floor*. It holds every id of the chain that is not behind the floor, and it refuses as `expired` any id behind the floor that it does not hold. "Behind" must follow from the id's own 128 bits: it is a UUID of version 7 whose time is earlier. Then each id is either remembered or refused, whatever any clock or setting says. Clocks and settings only choose when the floor rises, and it never falls.

`expired` means "this may have been paid, see the ledger". It must not look like a rejection, least of all in a pacs.002, or the caller will pay again under a new id.

## The hard cases

| Case | What goes wrong with the obvious design | This design |
|---|---|---|
| Two gateways have different horizons | The one with the longer horizon takes over the other's index, and believes that it is complete | The floor is in the index's summary, not in the settings. Each gateway judges by the index that it has. One may answer `expired` where the other gives the outcome |
| A clock is behind, or steps back | "Now less the horizon" falls, and forgotten ids look new | The floor is stored, and only rises |
| A clock jumps ahead | The floor passes the present, and the bank can never pay | It follows the earlier of the gateway's clock and the last indexed block's certified time |
| A caller stamps an id in the future | It is dropped with the day on which it was paid, while its stamp is still fresh | Ids are filed and dropped by their stamp. Those beyond tomorrow go in the part that is kept for good, where every id is also looked for |
| The horizon is lengthened or removed | Ids between the two horizons are neither held nor refused | The floor waits or stays. Only a rebuild from the ledger gives a lower one |
| A crash while a day is dropped | The ids are gone and the floor is not yet on disk | The floor is made durable first. A lookup that misses reads the floor afterwards, not before |
| A backup is restored | Ids and floor are of different moments | They are in one checkpoint. An older floor with its ids is safe, and the rest of the chain is indexed before signing, as today |
| A rebuild starts at the horizon's block | It misses an id paid earlier with a later stamp | It reads the whole chain and keeps what is not behind the floor |
| An id passes the floor while it is in flight | It is refused and then paid | Open ids are asked first. A forwarded id is judged by the gateway that signs |
| A release that knows no floor opens the folder or backup | It takes the index for complete | The floor needs a new version of the summary, written only after the switch of the rules |
| A random UETR is sent again with a new creation time | It is forgotten and looks fresh, so it is paid twice | **An id without a time of its own is never forgotten.** A time beside the id proves nothing |
| A random or hashed id happens to look like version 7 | Nothing is paid twice, but a new payment is refused | Setting a horizon declares that such ids are stamped. Ids that the product derives by hashing cannot change, since released ones were paid, so they need a mark on the chain. This is open |

## What it would not give

A bank that pays by pacs.008 has random UETRs, and gains nothing. Forgetting them with a warning in the manual breaks the rule. Keeping only their 8-byte hashes, and refusing a match, keeps the rule at a sixth of the disk. But it still grows, needs the same filter, and after a trillion ids refuses one new payment in 18 million.

It changes the summary, backups, rebuilds, every interface's answers and the meaning of a look-up by id, and a mistake in it pays twice. So it should be modelled first, with two gateways, crashes and restores.
