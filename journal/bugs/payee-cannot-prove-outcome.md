# A payee could not prove an outcome whose id went elsewhere

**Found by** a model-run test of messages between banks.

**How it showed.** The payer paid a corrected amount under the UETR of an open offer. The payee heard `RJCT AM05`, and `verify` refused its proof. A payer could also spoil the proof of a credit, by cutting the seal short.

**Cause.** An offer ends on any use of its id, but `verify` took only its own seal or a bare cancel. It also compared more of the seal than the payee does.

**Fix.** The payee's file has no salt if the id went to something else, and then claims only that. The payer gets such a file for its `AM05` too, by the receipt of the id. With a salt, `verify` compares what the payee does, and says so if that is all that agrees.

**Not chosen.** `RJCT` for every seal that does not match. Anyone could then prove a paid message rejected, with a wrong salt. So if the id has paid the message's amount, a file with no salt gives no status.

**Test.** `SdkMessagesTest.thePayeeCanProveWhateverThePayerDoesWithTheIdOfAnOffer` and `aPaymentsProofWithoutItsSaltShowsNoRejection`, and TypeScript's live test.
