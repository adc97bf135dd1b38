# Clients stayed with a gateway that could not serve them

**Found by** model-run tests of the TypeScript client and the commands.

| How it showed | Cause | Fix |
|---|---|---|
| A busy TypeScript program left calls at a frozen gateway for 20 s | The spare's answers counted as signs of life of both. The commands had the same clock | A clock for each address |
| With two addresses it said `pending` of what both had refused | It counted two attempts and one refusal | Each attempt's own answer is counted |
| It took a proxy's error page for a false proof | It parsed every body | `GatewayError` `http_502` |
| `day statement` waited at a gateway that was cut off | Any answer from `/health` counted as life | An unwell gateway is left for one that is well |

`day positions` also counted a bank twice if it was named twice, and then said that the positions did not sum to zero.

**Test.** `addresses.test.ts`, `gateway.test.ts`, `AddressesTest`, `GatewayCallsTest`, `OtherGatewayTest`.

**Cost.** None.
