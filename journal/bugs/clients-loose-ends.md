# Four smaller faults of the clients

**Found by** a model-run test of the clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After `account freeze B01-9 B02-9 --id X`, `cancel B02 X` said `cancelled` and exited with 0 | Ids belong to banks, and only the very first account had X | Each bank's first account has it, and goes alone | `HeldIdsTest` |
| By reading, TypeScript's `pay` could throw `unknown_id` for a paid id | It fetched a missing receipt at a floor below the outcome | The outcome's height raises the floor first | `gateway.test.ts` |
| TypeScript's `pay` of 10,000 had not ended after a minute, and held up its program | It checked each key's order for each signature, and never yielded | Sound keys are remembered, and it yields after 16 receipts | `gateway.test.ts`, for the yielding |
| `HostedGateway.opened()` never completed if the gateway was closed first | Only a crash failed it | So does `close` | `FailedGatewayTest` |

**Cost.** One more certificate for each further bank of an `account` command.

**Left as they are.** `cancel` cannot find an `account` command of 2.0.0, whose ids follow from accounts that it is not given. A TypeScript program reads nothing below a height that a ceremony has voided
until it starts again, since it promises never to go back, and must reconcile anyway.
