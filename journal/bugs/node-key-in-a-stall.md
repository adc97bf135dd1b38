# `rotate-node-key` in a short stall stopped the ledger

**Found by** a model-run test of the operator's tools.

**How it showed.** One of four members was down, and a second paused for 6 s, while a third replaced its identity key. No payment was
certified for 35 s after the pause. When the command gave up and put the old key back, that member's vote could certify the act, which cut it off for good.
Four members that rotated at once stopped the ledger with no fault.

**Cause.** Three seconds after offering its act, the command took silence to mean that the peers had cut the node off, and switched it.
In a stall they had not, and the act needed its vote. `bank move` did the same.

**Fix.** A new change begins only once the ledger is seen to advance. The node then switches when a node in the folder lists the change, or when it
[is cut off](cut-off-misjudged.md). Until then the command goes on offering the act, however long the stall lasts. A first version gave up after ten minutes, and its act could then cut the node off.

**Later.** A command that was killed before the switch still cut the node off, until [the node learnt to switch by itself](node-finishes-its-change.md).

**Test.** `TroubledChangesTest.aMemberThatTheQuorumNeedsKeepsItsKeyUntilTheOthersHaveTheNewOne`. In the case that first showed it, payments resume 1 s after the pause, for a key and for a move.

**Cost.** Each change takes 2 s longer.
