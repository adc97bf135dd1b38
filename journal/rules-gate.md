# The gate, and shutting out earlier gateways

Both earlier upgrades stopped every bank at once. Release 4.0.0 must run beside 3.0.0, and at one moment of the ledger's
history must take the paying of pacs.008 away from 3.0.0's gateways, which go by another identity.

## Where the switch ends the epoch

Votes run ahead of execution, so new forms need a new epoch. 3.0.0 knows `SwitchRules(version, height)`: it executes the block
below that height, signs its result, and exits.

| The epoch ends in | Result |
|---|---|
| The block below the height | The two releases compute different results for one block. A member that signed under 3.0.0 stops for good after its upgrade, and enough of them certify a rival |
| **The block at the height** | 3.0.0 never executes it, so all that it signed is what 4.0.0 signs |

`model/handover.pml` with `SWITCH` has both: the second holds in 183,331 states, and the first breaks. The model was extended after the
code was written, and changed nothing in it. The block has no act, so it had to be kept from execution ahead of finality by name, and the
simulator's checker had assumed that only acts end epochs.

The state says that it has switched in a field that 3.0.0 already has: the version that holds *before* the scheduled height becomes 3.
So a snapshot needs no new version, and is byte for byte the old one until then.

## A delay in place of a height

| Option | Why not |
|---|---|
| A new act, or a huge height that means a delay | 3.0.0 ignores it and goes on signing other results |
| A new version of the header, which 3.0.0 cannot vote for | Sound, but voters would have to judge an act before they vote, or one lying leader cuts every old node off |
| **Banks approve many heights at once, and `enact` picks one** | Chosen. It needs nothing of the ledger |

## The register with the switch

A register that lands a few blocks late leaves a gap, and a branch of a bank's own BIC would then take two days' notice. So members
accept an approved list while the switch is pending, judge it as of that block, and the leader orders it at that height and no sooner.
To 3.0.0 it is an act that it cannot read, which it may vote for and never executes. If that leader lacks it, it follows later.

## Earlier gateways

| Option | Why not |
|---|---|
| Members drop batches from connections of 3.0.0 | One lying leader orders them anyway |
| Apply only chains under a marked opening, whenever it was made | The state holds only the opening's hash, and must not differ before the switch. A mark in the hash would take a signature for each try |
| A mark in every batch | No field of a batch is free |
| **The switch closes every chain, and only a marked opening applies afterwards** | Chosen. It needs no new state: a chain is closed if its last batch is at or below the cut-over |

The price is one opening for each bank. A proof of the switch takes a gateway three round trips, so a writer opens as soon as it sees an
epoch end with the same members. In the simulator, with seven members and three banks at 200 transfers a second each:

| Sites | Median wait | Longest wait through the switch |
|---|---|---|
| 1 | 8 ms | 14 to 27 ms |
| 3, each 10 ms from the others | 28 to 38 ms | 104 to 145 ms |

The first design missed that a spare of 3.0.0 pays without any opening, by forwarding to an upgraded writer. Spares now count their
letters from 2^62, which 3.0.0 accepts and never reaches, and a writer hears a lower count only under an opening that it knows the
switch will close.

## How a gateway learns of the switch

It may not ask a new question before the switch, and a node cannot tell which gateways could read a new answer. The proof of a roster
has one opaque field, the hash of the other records. From the switch on, six of its bytes are fixed. That leaves 208 bits of hash, and
a chance of 2^-48 that an earlier state looks switched, which would cost only an unanswered question.

Every read of the bank's head already shows the membership's hash. While that is unchanged the register is too, so keeping it fresh
costs no message. After an act a gateway asks for the entries beyond those that it has.

## What 900 new seeds found

Seed 50000087 crashed a member. A closed head has a zero hash for its last batch, and a rogue bank signed a batch that named exactly that.
The ledger's rule refused it, but the pool had its own copy of the rule, "the sequence is above 0", and took the two to agree. One bank could have stopped
every member at the switch. Both now ask `ChainHead.isOpen`. The pool also went on claiming to hold the batches that followed the head before it was closed.
The first 300 seeds of the plot had shown neither. Seed 50000895 was the plot's own fault: it took every receiver of an act for a node.
