# A caller can use the id of a claim's victory

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** After a cancel of that id with the `pay` token, a bank paid for an agent that another held.

**Cause.** A cancel may have any reserved id, for the sake of two waivers, and any use of a victory's id counts as one. The same held for the waivers and for every note of the upgrade. A cancelled opening passed for an open mark, and a cancelled test for a rival.

**Fix.** The use of an id no longer says anything. `Notes` keeps each fact as a cancel with a reference that no call of any release can ask for, and reads it back by having the index compare that cancel.
Where another operation holds the id, the note takes the next of a derived series, and an opening or a test is sent again under a random one. A waiver is no longer a cancel. It is `gateway waive`, which takes the `operate` token.

**Test.** `TakenIdsTest`. Three of its four tests failed without the fix, two of them by a second payment.

**Cost.** Each request with a claimed agent asks the index once more, which at a spare is a round trip to the writer. One more call in the API.

**Not chosen.** Refusing such cancels, with a prefix of their own for the waivers, does nothing for ids that were used under 2.0.0 or through the SDK, and leaves the waivers to a customer's word.
