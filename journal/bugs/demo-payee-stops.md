# The demo's payee stopped for good at one failed call

**Found by** an independent review of the design, which paused the gateway for 3 s during the demo.

**Cause.** `PayeeSystem` ended at any exception, and a gateway that is 2 s late answers a poll with 503. The payment then ended in `AB05`, and the demo failed.

**Cure.** It asks for the same page again. The demo also waits for every node before it names the leader, where it gave up after 1.2 s.

**Test.** `PayeeSystemTest`.
