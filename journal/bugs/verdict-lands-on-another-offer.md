# A late verdict accepted another bank's offer

**Found by** a model-run test of messages between banks.

**How it showed.** B02's `ACCP` for B01's 10.00 came late, with the standard's identifiers and no `ref`. B03 had offered 5,000.00 under that UETR, and was paid with B02's signature.

**Cause.** A UETR that matched skipped every other identifier, and an open offer was preferred to an ended one.

**Fix.** A verdict fits an offer only if all that it gives agrees, also beside a `ref`: identifiers, type, amount, date, agents and the debtor's account. So a pacs.002 about a recall or a cover accepts nothing. An ended offer counts as much as an open one, even if only its stored outcome is left, and two that fit are `ambiguous_payment`.

**The first fix was not enough.** A gateway that never had the first offer cannot know that a verdict means it, if the second copies all that the verdict quotes. So an acceptance now needs the `ref`, which is the only form that the manual ever showed. Asking for it only after a crash or on a new folder was not chosen: a system that lacks it would work until the worst moment. A rejection still needs none, since it can only end the offer that copied another.

**Cost.** A verdict by a reused `TxId` or UETR alone is refused while the gateway remembers the earlier offer. `AskThenPayTest` used to demand that such a verdict accept the later offer, which was this bug. It now demands the refusal, and then the same payment by `ref`.

**Test.** `ConsentApiTest.aLateVerdictAcceptsNoOtherOfferUnderItsUetr`, and the same after a restart and on a wiped gateway.

**Checked** by a model that did not write the fix, by reading. The changed test keeps its assertions and adds one. It no longer sends a bank's own `AcctSvcrRef` beside a UETR. No cure was found for the doubt that is left which still takes every verdict without a `ref`. But requiring it is one, so this is a choice, and no true limit.
