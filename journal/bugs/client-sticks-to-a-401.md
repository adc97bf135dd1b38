# The TypeScript client took the other gateway's 401 for its answer, and stayed there

**Found by** a model-run test of the clients.

**How it showed.** One of two gateways did not have a new token yet. A call took over 100 ms and was sent there too. The client threw `unauthorized` for a transfer that was paid, and sent all later calls there.

**Cause.** Every status below 500 counted as service.

**Fix.** A 4xx that has neither an outcome nor a height ends no other attempt, is returned only if no gateway said more, and draws no later call. 
A second model-run test showed that it still hid a timeout at the first gateway, whose attempt then paid. Such a failure now comes first.
The commands never dropped an attempt for a 4xx, but they stopped at a 401 or 403 from the first gateway, as did a day's reports. They now try the next, which may have read a new token already.

**Test.** `gateway.test.ts`, and `OtherGatewayTest` for the commands.

**Cost.** A malformed call is tried at each gateway, and waits for its timeout if one is frozen.
