# `submit` and `account` stayed at a cut-off gateway while the spare was well

**Found by** a model-run test of the clients.

**How it showed.** The bank's first gateway was cut off from the nodes. A pacs.008 whose first twin had been paid, or an `account` command whose first ids it knew, ended `unknown` or `pending` however often it was repeated.

**Cause.** One final answer in an array counted as service, and a cut-off gateway still answers the ids that it knows.

**Fix.** As in the TypeScript client, a gateway has served only if it leaves nothing open but for an overload or a timeout. If none has, the answer with the most final elements counts,
and an element that both turned away stays `unknown`.

**Test.** `OtherGatewayTest`.

**Cost.** In an outage such a request goes to both gateways.
