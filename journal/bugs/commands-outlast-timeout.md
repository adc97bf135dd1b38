# Commands outlasted `--timeout` at a frozen gateway

**Found by** a model-run test of the gateways.

**How it showed.** With the bank's only gateway frozen and `--timeout 1`, `pay` ended after 12 s and `submit` after 22 s. The TypeScript client took 10 s more than `timeoutMs`, for each request of a call.

**Cause.** The timeout was only passed on to the gateway. Each request had 10 s more of its own and 30 s for its body, and the lookups, the roster and the receipt around it had limits of their own.

**Fix.** All calls of a command share one `Deadline`, which begins again only when operations get final answers. A gateway is given what is left, and its whole answer a second more.
`submit` may use that second twice, since it still tries the rows once if the roster did not come. Each other bank that it asks about a moved debtor has a deadline of its own. In TypeScript all requests of a call share `timeoutMs`, and a wait stays below `fetch`'s own 300 s.

**Test.** `FailedGatewayTest.noCommandWaitsForAnAnswerThatComesLongAfterItsTimeout`, and two tests in `gateway.test.ts`.

**Cost.** A transfer that is certified at the last moment may come without its receipt. The command then says how to get it.
