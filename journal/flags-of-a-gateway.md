# A gateway compiles without the rare branches

## The problem

On a host of its own, a gateway had a member's flags that keep branches which have never been taken. They [spare a member](leader-failure-on-machines.md) the loss of its compiled code at its first
swap, and cost it a tenth of its CPU. A gateway that carries payments by message is short of CPU, and its code is of another kind. The flags also turn off intrinsics that need a trap, such as the
bounds check under `charAt` and the allocation of a lambda.

## Figures

| Load | A gateway's CPU with those flags |
|---|---|
| Payments by message on 5.0.0, one run beside an unchanged gateway | 24% above that with a shared host's flags, of which Shenandoah took 4. So about 19% more |
| The mixed load of the drill `upgrade`, at 1,000 payments a second for each bank | 7% more |

In the second row two gateways ran side by side on a busy machine, and then again with their flags swapped. Each was measured for 30 s, after 100 s of load. The one with two banks took 20.9 CPU-seconds with the
flags and 21.1 without. The one with four took 34.7 and 29.9. The 7% is the geometric mean of those two ratios, which cancels the machine's drift between the runs.

## The choice

Gateways go without the flags, and members and standbys keep them. A gateway still initializes the protocol's classes at its start.

What this adds to a bank's wait at its gateway's first swap was not measured. The flags once took about 30 ms off the longest wait, on nodes and gateways together. Around a first swap a gateways' JVM lost
half as many methods as a member. The trap limits hold for a whole JVM, so they cannot be kept for the ledger's client alone.
