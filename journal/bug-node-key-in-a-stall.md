# `rotate-node-key` in a short stall stopped the ledger

**Found by** a model-run test of the operator's tools.

**How it showed.** One of four members was down, and a second paused for 6 s, while a third replaced its identity key. No payment was
certified for 35 s after the pause. When the command gave up and put the old key back, that member's vote could certify the act, which cut it off for good.
Four members that rotated at once stopped the ledger with no fault.

**Cause.** Three seconds after offering its act, the command took silence to mean that the peers had cut the node off, and switched it.
In a stall they had not, and the act needed its vote. `bank move` did the same.

**Fix.** A new change begins only once the ledger is seen to advance. The node then switches when a node in the folder lists the change, or when it says itself
that it is out of touch. While it reports that the committee stalls, the command goes on offering the act, for up to ten minutes.

**What is left.** If the ledger stops just after that check, and the stall outlasts the wait or takes all other members, the command still exits with 1, and its act can take effect later.
It says to run it again, which finishes the change.

**Test.** `TroubledChangesTest.aMemberThatTheQuorumNeedsKeepsItsKeyUntilTheOthersHaveTheNewOne`. In the case that first showed it, payments resume 1 s after the pause, for a key and for a move.

**Cost.** Each change takes 2 s longer.
