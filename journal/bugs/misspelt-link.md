# A misspelt link paid half of its group

**Found by** a model-run test of the gateways.

**How it showed.** An element with `"Linked": true`, or with `linked` twice, was invalid, and the next one paid alone.

**Cause.** Only the first field that was named exactly `linked` tied the two.

**Fix.** An unknown field that is `true`, or has "link" in its name, now ties them too, and so stops both. Stopping the next element after every unknown field was not chosen: an invalid element is promised to stop only its group.

**Test.** `OrdersTest`.
