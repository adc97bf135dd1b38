# The national deployment on separate machines

## The questions

One machine of 32 cores is full long before the national load: 1,000 banks at 60,000/s had a worst p99 of 1,622 ms there, and the
simulator, whose CPU is free, gives 91 ms at 200,000/s. Only separate machines can say:

1. Which process runs out first at 200,000/s from 1,000 banks: a member, a gateway or the network between them?
2. What does a dark site cost on real JVMs?
3. Is the swap's regression with 30 banks real, or an effect of one crowded machine?

After the first runs, and the changes that they led to:

4. Do fewer frames, one witness for a process and the new turns close the gap between 30 banks and 1,000? Does a member rejoin?
5. Which of the batch's tick, the block's interval and the accounts' root is worth shortening on the reference deployment?
