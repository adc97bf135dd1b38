# Signing away from the node, and into shared files

## Acts in files

A bank's acts reached the ledger only through its own node. With that node down, as after a break-in, its payment key still paid
and could not be revoked. An own act is already a proposal with one approval, so `--out` writes the file that `enact` has always
read, and 3.0.0 can enact it too. Letting a gateway carry acts would have taken a new message, and would not serve a key that is kept offline.

A rotation has a second half, in the bank's files. We first meant a plain second run to find out from the ledger that the act had taken
effect. A machine with no network cannot, and a node whose key was replaced is cut off before it hears of that. So `--enacted` says it,
and is checked wherever a gateway or node is up to date. The new key stays in `.next` until then, and signing again reuses it, so no
file that was handed out names a key that is gone.

## Several signers, one file

Four `approve` commands at once all succeeded, and left one or two approvals.

| Option | Outcome |
|---|---|
| A file of signatures for each bank | Works in any folder, but the documented command lines pass one file around, and 3.0.0 would not find the others |
| Lock the file itself | A rename replaces it under the lock, and another user may not open it for writing |
| **Lock a hidden file beside it, read again, and merge** | Chosen. `restart sign` replays for seconds, so it holds the lock only to merge |

A folder that a service synchronises has no locks. There banks sign copies, as before.

## Links

`DurableFiles.replace` renamed over a symbolic link, so a rotated key left its vault. It now writes beside the link's target. Doing
that for every file would, in a shared folder, let a hostile bank aim `Alder.report.json` at Alder's own key. Public
files therefore replace the link, and a signature follows one only to a file that has just been read as the same proposal.

## A node that is its container's main process

Stopping it ends the command too, halfway. The command now finishes its files, ends, and leaves a shell to stop the node a second
later. It cannot then take the node back to its old key, so it switches only once the node has executed the act or more than f members
refuse it. Taking up a key without a restart would avoid this, at the price of a second way to set up every connection.
