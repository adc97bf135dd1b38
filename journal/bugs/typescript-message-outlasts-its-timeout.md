# TypeScript's `messages.send` threw seconds after its timeout

**Found by** a model-run check of clients' records. With 300 ms and three silent gateways it threw after 3.3 s.

**Cause.** It tried the next gateway after 2.5 s of silence, or when an attempt had ended. An attempt after the deadline got a second's grace of its own.

**Fix.** The silence is at most the timeout divided by the number of gateways, so every attempt begins in time.

**Cost.** With a short timeout, a message whose payee is slow goes to both gateways sooner.

**Test.** `messages-failover.test.ts`, on a mocked clock.
