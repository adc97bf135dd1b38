# A proposal could hide another bank's payment key

**Found by.** A model-run test of the operator's tools.

**How it showed.** Elm wrote a `readmit` proposal for Fir and put its own payment and gateway keys into the hexadecimal. The words stayed the same, three honest banks approved, and Elm paid out Fir's money.

**Cause.** The words left out the payment, gateway and voting keys and the BIC. The bank's signature on its description was checked by the proposer's own command, and then dropped.

**Fix.** The words name every field. The file carries the description's signature, which `approve` and `enact` check. `genesis join` compares all keys. Another bank's BIC is refused by `genesis build`, `propose`, `approve` and `enact`. The rules did not change, since the approvals are the authority. Funding approvals hide nothing: the approver types the terms that it signs.

**Test.** `ProposalFileTest`.

**Cost.** A proposal that describes a bank or a standby has format 2. One that an earlier release wrote is refused, since it is the very file that cannot be checked, and must be proposed again.
