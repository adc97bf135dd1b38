# A third bank had a true return rejected

**Found by** a model-run test of messages between banks.

**How it showed.** B03 sent B02 256 cents with the short name of B01's next `TxId`. B02's return of B01's payment was then `RJCT AGNT`.

**Cause.** The index gave the first 256 payments of a name, whoever paid them, and that list was taken for whole.

**Fix.** It gives the first 256 of each payer. A list that is cut makes the answer `ambiguous_original`, and only if its bank may be meant. `message return` and `giveBack` can name the payer, since one cent under the same id made them ambiguous for good.

**Not chosen.** Reading all of a name, which would let a bank buy the gateway's time.

**Test.** `HostileFollowUpsApiTest.aCrowdOfNamesakesHidesNoPaymentAndHasNoReturnRejected`.
