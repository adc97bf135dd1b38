# `export transfers` passed over missing blocks

**Found by** reading, during a model-run test of storage.

**Cause.** Without `--from` it gave whatever the node held, and exit code 0, even while the node was filling in the middle of its history.

**Fix.** It begins at the node's oldest block, and any later gap is refused with `not_held`.

**Test.** `ExportedHeightsTest`. **Cost.** A node with a gap needs `--from` until it has filled it.
