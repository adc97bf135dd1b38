# Two tests left their set-ups to chance

**Found by** a run of the whole suite on 5c6592fa. Both passed on later commits. They were traced on that commit, and neither hid a fault of the product.

| Test | How it showed | Cause | Fix |
|---|---|---|---|
| `DiskFaultsTest` | The crowded member was not fenced | The swap came one round early, at 2.81 s and not 3.11 s. The member had lost its seat before the plot looked for its vote, so its disk was never rolled back | The members' complaints are kept from each other until the vote, or until the start |
| `RelayTest`, one block from ordering and from a peer | "No height came both ways" | That took a member that fetches a height on which it votes. In all 20 rounds it fetched only heights that it had missed. It executed each once | A last round holds its request for blocks until it has voted on later ones, so the answer holds those |

No assertion has changed.
