# Where the time goes

## The question

At the brief's full size, where does a transfer's wait go, and where a message's? What does a gateway pay for each bank and block, and what for each payment?
One machine of 32 cores cannot answer: it carries neither 40 watchers nor the spares, and its processes take cores from one another, so waiting for a core cannot be told from waiting for a peer.
The smallest layout that gives every member and standby a machine has 24 of them.
