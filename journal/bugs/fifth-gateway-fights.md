# A bank's fifth gateway began an endless fight over the writer

**Found by** a model-run check of a record of requests.

**How it showed.** With five gateways and no fault there were 33 takeovers in 25 s, and with four there were none.

**Cause.** Members remembered the four gateways of a bank that they had heard last, but admitted eight. Probing spares pushed the writer out, and the members then told them that there was none.

**Fix.** Members remember more gateways than they admit.

**Test.** `ManyGatewaysTest`.

**Cost.** A letter is copied to up to seven gateways, within the bank's same share of bytes.
