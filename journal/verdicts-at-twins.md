# One verdict at all of a bank's gateways

## The problem

Both of a bank's gateways can hand one offer out. Each answered its own first verdict as taken, and the payer took whichever came first. So [a second verdict could win](bugs/second-verdict-at-the-twin.md).

## The options

None but the last was built.

| Way | Why not, or what was chosen |
|---|---|
| The bank's chain decides, by a cancel under an id of the `ref` | It adds a round of consensus to each acceptance |
| The call waits for the outcome | It is exact, but every call takes as long as the payment, and a payer that is down holds it to its timeout |
| The payer confirms its choice | A payer that is down or hostile then slows a system that answers its pages in turn, and so the other payers' offers lapse |
| Tell the twin only of offers that are older than its head start | The second gateway cannot know an offer's age |
| Tell the twin, and do not wait | The system's next call can be quicker than the letter |
| **Tell the twin, and let only the call wait** | It needs nothing of another bank, costs a bank with one gateway nothing, and does not delay the payment |

## A silent twin

A gateway cannot tell from silence whether its twin is down or it is itself cut off. Waiting out the call would stall every receiver whose twin has been killed, which is the commonest fault.
So it looks at whether it hears anything else. A page of the feed or an offer that comes between 0.3 and 1.5 s after its letter shows that its verdict has left. It then passes over that twin until the twin answers a letter in time.
Without that, the call waits for the outcome or its timeout, and says `unconfirmed`.

## What it costs

Each report of verdicts costs one letter and its answer for each twin, and the call takes one trip between the twins longer. That was not measured.
A twin also keeps up to 8,192 verdicts for offers that it has not seen, each for use within 10 s.

A twin sends the verdict to the payer as well. That happened to cure the acceptance that was never sent from a hung disk under version 4 of the rules.

## Left

- Verdicts are in memory. If every gateway that has one restarts before the payer has acted, the system is asked again and can change its mind.
- A gateway that has passed over its twin no longer waits, so it would not notice that it is cut off later.
- The protocol has no model. `TwinVerdictsTest` runs its cases in the simulator.
