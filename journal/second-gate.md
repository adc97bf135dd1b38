# The gate to version 4 of the rules

Release 5.0.0 runs beside 4.0.0 until the banks switch. It reuses [the first gate](rules-gate.md): the switch's block ends an epoch,
marks the folders and closes every chain.

## How a gateway learns of it

| Option | Result |
|---|---|
| Another mark in the hash of the records | A gateway of 4.0.0 would take the state for one before version 3, and keep an old register with a fresh time |
| A longer mark | Leaves 160 bits of hash, and carries neither height nor time |
| **The cut-over holds a second one** | Chosen. Gateways already fetch it after every act, snapshots already store it, and until the switch its bytes are the old ones |

## Shutting 4.0.0 out

An opening's nonce carries a second mark, which leaves it 64 random bits. Two openings need to differ only if they have one key and one
predecessor. A spare counts its letters from 3 x 2^61, and a writer hears a lower count only under an opening that the switch will close.
A spare of 3.0.0 is not heard at all.
