# One gateway's 401 ended the reading of an inbox

**Found by** a model-run reading of the clients.

**How it showed.** `message inbox --follow` and TypeScript's `inbox` ended if one of a bank's gateways had yet to load a new token. Offers then ran out, though the other gateway served.

**Cause.** Any refusal was taken to hold for all gateways.

**Fix.** A denial is that gateway's outage, until all of them deny the token.

**Cost.** With a wrong token and one gateway down, the reader waits for that one.

**Test.** `InboxReaderTest` and `typescript/test/offline/inbox.test.ts`.
