# A pacs.028 said `RJCT` although a copy with a UETR paid

**Found by** reading, and shown with no spare by a model-run check of clients' recorded calls.

**How it showed.** A transaction with no UETR was rejected, and its copy with one was accepted. A request by `TxId` got `RJCT` while the copy was on offer, and one by `MsgId` even afterwards.

**Cause.** A rejection was doubted only once a *sequel* was on the ledger. That was written late, and never for a `MsgId`.

**Fix.** Such a request fits every later copy too, at any gateway, so no rejection can be final for it. It gets `PDNG`, `rejected_without_uetr`, with the code and the place. With that place as `OrgnlClrSysRef` it gets the `RJCT`. No sequel is read any more.

**Not chosen.** Looking at the gateway's open offers, which misses the other gateway's. Writing a sequel before each offer, which doubles the operations of every payment with a UETR.

**Cost.** A bank with no UETRs needs a second request, or a resend, to hear `RJCT`.

**Test.** `StatusRequestsApiTest.aRequestWithNoUetrHearsOfARejectionOnlyByItsPlace` and `noRejectionHidesAPaymentThatWasMadeUnasked`.
