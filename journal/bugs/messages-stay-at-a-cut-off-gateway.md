# Clients sent their messages to a cut-off gateway for good

**Found by** two model-run tests of the gateways and clients.

**How it showed.** Beside a healthy second gateway, a recall stayed `pending` and a paid offer `PDNG`, in TypeScript and in the commands. The recall also drew TypeScript's payments to that gateway.

**Cause.** A 202 counted as service, and a gateway that is cut off gives one at once.

**Fix.** TypeScript asks the other gateway after a 202, and moves only for a better answer. The commands pass over a gateway that is unwell while another is well.

**Cost.** A second call for whatever is really pending in TypeScript, and one look at the health for each call of a command.

**Test.** `messages-failover.test.ts` and `GatewayCallsTest.aMessageDoesNotStayPending…`.
