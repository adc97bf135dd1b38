# `bank remove-node` believed a node that was behind, and failed on a folder's only node

**Found by** a model-run test of the operator's tools, as two leads.

**How it showed.** With no gateway to confirm the roster, the command asked the folder's own node. If that was behind the admission of the node to be removed, it set the folder aside and exited with 0, and the keys stayed in force. And removing a folder's only node exited with 1 after 30 s, although the act had taken effect.

**Cause.** Absence from an old roster was taken for proof. And the command waited for its own node to show the act, though the peers cut that node off first.

**Fix.** Absence counts only from a gateway's confirmed roster or a node that is up to date. The command asks the gateway again between its offers.

**Test.** `RunAgainTest.aNodeIsNotSetAsideOnTheWordOfNodesThatMayBeBehind` and `theOnlyNodeOfAFolderIsRemovedInOneRun`.
