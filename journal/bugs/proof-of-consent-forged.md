# A payer could forge the proof that a bank accepted a pacs.008

**Found by** a model-run test of messages between banks.

**How it showed.** B01 sent a customer's payment as a pacs.009, which B02's gateway accepts by itself. In the proof it put a pacs.008 with one more empty element, and `verify` said that B02 had accepted that.

**Cause.** Only that element tells the content of a pacs.009 from a pacs.008's, and a pacs.008 could have it. A pacs.004's `TxInf` had the same flaw.

**Fix.** The one reader of pacs.008 refuses both elements, in gateways and in both commands that verify. The TypeScript client has no verifier of these files, and leaves them to `meridian verify`. That now also refuses a verdict that another bank signed than the message names, and says when a verdict is a gateway's own.

**Not chosen.** Another content for each type. It would need the switch, and leave every earlier seal open to this.

**Test.** `SdkMessagesTest.aSandboxsBanksPayEachOtherWithoutNamingAnAccount`.
