# New connections were reset with their whole request unread

**Found by** the drill `crowded-gateway`.

**How it showed.** Four banks opened 6,000 connections to a cold gateway on one core. In two runs, 905 and 906 got no answer, though each had sent its token at once.

**Cause.** The lobby gives a connection 50 ms before it closes it, and relied on one round of reading in that time. A round takes only 4,096 sockets.

**Fix.** It also waits for as many rounds as all open sockets need. In the same run, every call was then answered.

**Test.** `ColdBurstTest.ofThousandsOfNewConnectionsNoneIsClosedWithItsRequestUnread`.
