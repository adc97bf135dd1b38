# A crash inside `rotate-node-key` left a node with no key file

**Found by** a model-run test of the operator's tools.

**How it showed.** The node could not start without its key, and the command could not be run again without a node.

**Cause.** The swap took two renames, and so did its undoing.

**Fix.** The outgoing key is copied first, and one rename replaces the file.

**Test.** `ChangingKeyTest`.
