# Payments took every connection, and verdicts got none

**Found by** a developer, in the cluster of the drill `message-overload` with a gateway on four cores. No answer was wrong, and nothing was lost.

**How it showed.** A new gateway that was offered 7,500 messages a second certified about 100 a second for a whole minute, where it can serve 3,000. Of the 72,000 that it let in, 57,373 ended in `payee_silent`, though their payees had answered in time. Other runs lost only 2 to 15% that way.
The benchmark's phases gave it away. From the verdict to the status took 0.2 s, or 1.1, 2.1 or 3.1 s, depending on the *payee*. One payee never got an offer at all.

**Cause.** A bank has one share of connections. A new gateway reads nothing for a second or two, so its payers open thousands, and then keep them. The payee's system belongs to the same bank. Each further connection that it needed for a poll or a verdict got 429 and was closed.
A lost verdict is sent again only when its offer comes again, a second later. So the overload fed itself, since a payment that times out costs more than one that is paid.
That machine allowed 20,000 open files, which halves the shares. With the full shares it takes twice the load.

**Fix.** A bank has some further connections that only polls and verdicts can keep (`Work.mayReply`). Only its body shows that a message is a verdict. So a message on such a connection is treated as in an overload: its handler takes a verdict or the resend of an open payment, and refuses anything else. That refusal closes the connection.

| Option | Why not |
|---|---|
| Close a bank's longest idle connection to make room | It races with a call that is just leaving, whose outcome is then unknown. And the payers would dial again at once |
| A path or a header that marks verdicts | It changes the API, and helps only callers that have been changed |

**Tests.** `ReplyConnectionsTest`. The measurements are in [three-times-the-load](../three-times-the-load.md).
