# A gateway that woke undid a later sign-on

**How it showed.** With one of two gateways stopped by `SIGSTOP`, the TypeScript client signed off and then on. Both calls were served by the other gateway. When the first woke, the bank was signed off again, in both of two runs, and so rejected every instant offer. The other order left a bank signed on during its maintenance.

**Cause.** A client makes the same call at the next gateway when one is silent. That is safe for payments, since each has an id. A sign-off had none, and meant "whatever the state is now". The first attempt lay in the frozen gateway's socket, and the server looks at the age of only a connection's first request.

| Way | Why not, or what was chosen |
|---|---|
| Look at the age of every such request | A gateway can also freeze just after it has read one, and a proxy hides the age |
| Give the call an id | Using the id and changing the state would be two writes, with a gap between them |
| **The call names the number of changes that its caller has seen** | It can then write only the one next place of the row. It costs a read before each call |

**Tests.** `SignOffApiTest.aCallThatWasHeldUpUndoesNoLaterOne`, and `messages-failover.test.ts`.
