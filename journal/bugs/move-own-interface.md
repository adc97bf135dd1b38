# `bank move` left a node on its old port

**Found by** a model-run test of the operator's tools.

**How it showed.** A member that listened on one interface was moved to another port. The command exited 0, and the member heard nobody from then on.

**Cause.** Any `listen` but the one that we write passed for a proxy's.

**Fix.** Only another port stands for a proxy. The node keeps its interface, and an undone move restores the setting that it had.

**Test.** `RunAgainTest.aNodeThatListensOnOneInterfaceMovesToItsNewPortThere`.
