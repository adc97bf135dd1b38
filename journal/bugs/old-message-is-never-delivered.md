# A resent return or pacs.009 never arrived once its credit was forgotten

**Found by** an independent test of [the horizon](../message-horizon.md), on real processes whose clocks were moved by 152 days.

**How it showed.** A bank resent an old pacs.009 and two old returns, and got `ACSC`. The receiver's gateway with a horizon of 200 days handed them out, and its twin with 100 days did not.
So a message that had run out unacknowledged could never be delivered, although the manual says that a resend always delivers. Its sender would have repeated it for seven days, and then raised an alert.

**Cause.** A receiver drops the message of a transfer until its store has the credit. The message names the credit only by its id, which the store had forgotten.

**Fix.** From version 5 of the rules, a sender whose message has reached nobody for half a second also says where its transfer is, with each repeat. It uses the hint that answers an old ticket.
A hint below the floor has the receiver read that place from its feed, at most 20 times a second for each bank. That replaces the same step after a ticket's receipt. A message that arrives in time costs nothing more.

**Not chosen.** The place in the message itself would change its name, and is not known when it is stored. A question from the receiver would be asked for nearly every new return, which outruns the feed.

**Test.** `MessageHorizonTest.aResendDeliversAMessageThatRanOutAlthoughItsCreditIsForgotten` failed before, after a trim and on a gateway with no backup.
