# Governors and participants

**The problem.** The rules treated all banks alike. With 999 of them the largest could open 6,006 accounts in its life, each issue
took 334 signatures, a restart took 667 banks acting by hand, and growing from 30 took 333,000 approvals. The 334 smallest could
create money. And every bank had to run a node, because the commands offered acts only through one.

## The classes

| Option | Why, or why not |
|---|---|
| Weigh votes by traffic or balances | A bank can inflate either, and small banks still need nodes and are still awaited in a ceremony |
| A bank governs if it has a node | Needs no new bytes, but an older bank that removed its last node would lose its vote on replay |
| **A class in the roster** | Chosen. 43 approvals of 64 governors are about 3 KB, so an act has room for 48 KiB of descriptions, and 970 banks take three acts |

Class and quotas are spare bits of the byte that already marks a treasury key. A bank with an equal share sets none, so every older
roster, genesis and proof keeps its hash, and there is one reader. A second hash for the list of banks was left out for the same reason:
a gateway that holds the list can hash the parts together itself.

## The quotas

| Option | Why, or why not |
|---|---|
| Carve each bank's quota out of the parameter | The heap never grows, but each admission takes from somebody |
| Write quotas for every bank at the switch | `set new_accounts` would stop doing what it does on existing ledgers |
| Share the parameter among banks with no quotas of their own | The first design. Giving one bank its own would have raised everybody else's |
| **Fix who shares the parameter, and add the others on top** | Chosen. It costs one more bit. The bound of the state grows with each admission, and `status` says when a node needs a restart for it |

A participant gets 2,000 accounts and 100 holds, so 970 of them add about 230 MiB to a node's least heap. With 5,000 and 200 it would be
about 500, mostly never used. Both figures are computed from the bytes that `StateBound` allows.

## Acts without a node

The command could have dialled the members with the gateway's key, but it would then be one more gateway of the bank, with a second copy
of the code that follows epochs. So the gateway offers the act. Waiting only for a proven roster that shows the change would have needed
no answer from members, but a revocation with a mistyped key would then look done at once. Members therefore answer: f+1 must say
that it took effect, and 2f+1 that they refuse it, since f+1 refusals may be f liars and one member that lags.

Revocations at first drew on a participant's ration of eight acts a day. Rotating its four keys takes six, so one replaced payment key later it
could not revoke a stolen gateway key for three hours, and a readmission did not help. A larger ration would only move that point. Revocations are
now free, since a bank can revoke only what it has added. The price: about 220 participants acting together, and not 512, can fill the room for participants' acts.
The governors can then still revoke for one.

Revoking its only gateway key left a participant with no answer and no way to add another, so the command now adds one first.

A participant's vote to close the day was at first applied and not counted, as a barred bank's is. On a real cluster that read as
success, so it is declined, `not_a_governor`. The simulator's model then found that an approval's other faults were named first.

## The restart ceremony

`model/early/ceremony.py` already lets any set of certificates go unpresented, and shows that one is kept if an honest signer reports.
So the argument is unchanged when participants are silent. What changes is who is awaited. Waiting for 1,000 banks would have made
`--void-lost-blocks` the usual path, and so emptied it of meaning for the governors too. The price: if every honest signer of a block loses
its disk and no reporting bank saw that height, a silent participant's certificate is void without anyone having accepted that loss.
A participant that reports is counted for what the plan must keep.

A restart's handover holds a whole roster, 150 KB at 999 banks, so 56 of them would not have fitted in a message. Pages of handovers now end by size too.
