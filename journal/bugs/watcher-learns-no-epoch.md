# A watcher with no blocks refused the proofs of later epochs

**Found by** a model-run test of ordering, by reading, and shown in the simulator.

**How it showed.** A watcher got neither blocks nor a state while a seat was swapped. It then took no proof against a member of the new committee.

**Cause.** It learnt the handover from its peers, but told the part that judges evidence only when it stored a certificate.

**Fix.** That part hears of every handover that the node adopts. A node that is loading hears when it has loaded, and one that has stopped at a fork keeps its alarm.

**Test.** `CheatingTest.soDoesItOfAnEpochThatBeganWithoutIt`, which failed without it.

**Cost.** None.
