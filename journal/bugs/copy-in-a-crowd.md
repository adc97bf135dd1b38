# A copy paid again beside a like neighbour, and an old command's neighbour was rejected

**Found by** two model-run tests of bulks. The first case had been filed as a limit.

**How it showed.** A bulk had two payments of one amount and `EndToEndId`. It was resent with the first's UETR lost, and three were paid. And when the `submit` of 4.0.0 sent two such neighbours, the second was `RJCT AM05`.

**Cause.** A transaction skipped any name that a neighbour would leave, and its original had left the same. Only the new command told the gateway of neighbours.

**Fix.** Such neighbours are a crowd, with a number made of all their identifiers. One cancel takes the message's name for the first crowd, and any other is held. Where the caller names no crowds, the gateway finds them in the request. A match that debited another account is now only a doubt, since an old command can split a crowd between requests.

**Wrong guess.** The number first ignored placeholders. The generated test paid twice when a `NOTPROVIDED` was dropped, which changes an id.

**Cost.** One cancel for each crowd. A new transaction with a crowd's `MsgId`, `EndToEndId`, date and amount is held, also if it is the retry of a member.

**Test.** `CopiesTest.allOfABulkPayAndNoneAgainHoweverItsNeighboursAreNamed`, `ResendsApiTest.likeNeighboursBothPayThoughTheCallerDoesNotSayThatTheyAre`.
