# Ten seconds after a blackout

On six cores the optimising compilers of 11 processes took 11 of the first 70 CPU-seconds, and the snapshot's hashing waited in their queues.
With twenty times their usual thresholds during the start, hashing optimised first and a slower beginning of the load, the six-core drill took 10.6, 11.7 and 11.3 s, in place of 17.0 and 22.5.
