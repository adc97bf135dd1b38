# Receipts that do not repeat history

## The problem

A receipt held every handover since the genesis. On a ledger at epoch 41 that was 48.7 KB, and 20,000 transfers with
`receipts=true` returned 1.0 GB. The TypeScript client also checked all of them again for each receipt.

## Options

| Option | For | Against |
|---|---|---|
| An envelope, with the handovers beside the outcomes | Any receipt can be checked first | An array's answer becomes an object. It is streamed before the last receipt's epoch is known |
| A new format that names the hash of its committee | The file says what it lacks | A second format in two verifiers, for a fact that the certificate's epoch already gives |
| Prove the committee from the newest state | Constant size for everyone | The newest committee is just what a stranger cannot know |
| **The same file, whose list of handovers begins later** | No new format. `EpochChain.extend` already passed over what it had. An old verifier refuses it | An array is verified in order |

We took the last. The caller names its epoch, so nothing changes for one that does not. The state lies in a `Verifier`, and not in the
gateway, so it survives a failover. A remembered handover also makes a verifier stricter: a rival end of the same epoch is refused, where two
self-contained files would each have passed.

The TypeScript client's `file` is promised to an auditor, so it stays self-contained. It is now made when it is read.

Proofs of misbehaviour stay self-contained. They are rare, and may lie on a branch that a remembered chain has left.

## Measured

One process, real signatures, seven seats and 30 banks, with the epochs made by changing a voting key. Bytes are compact JSON, as a gateway
sends it. Times are single runs on a crowded machine, so they only give the order.

| | 100 epochs | 1,000 epochs |
|---|---|---|
| Self-contained | 176 KB | 1.74 MB |
| Short, alone in its block | 2,434 bytes | 2,437 |
| Short, in a batch of 12 among 30 batches | 3,032 | 3,035 |
| Short, in a full batch of 4,096 among 30 | 4,064 | 4,067 |
| Checking a self-contained one; a short one | 52 ms; 1.2 ms | 300 ms; 0.3 ms |

A short receipt is the same after a year. It passes 4 KB in three cases that have nothing to do with the number of epochs: a full batch
in a block of more than 32, a height that is proved through a later certificate (64 bytes for each doubling of the height, and a commit), and the last height of an epoch, whose
commit names the next committee.

On four running members in epoch 3, an array of 4,000 returned 23.5 MB with 8,000 handovers. With `known_epoch=1` it returned 14.3 MB with 2.

What remains in an array is each receipt's own certificate and path. Sharing those would take a new format.
