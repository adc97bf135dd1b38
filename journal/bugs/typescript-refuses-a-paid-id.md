# The TypeScript client said `refused` of a transfer that it had paid

**Found by** a model-run test of the gateways and clients.

**How it showed.** One `Gateway` paid an array, sent it again, got a 429, and returned `refused`.

**Cause.** It forgot an id once that was certified, so the resend passed for the only attempt. An existing test even expected `unknown` there. Cancels were not counted as attempts, and any 4xx counted as unsent, also a proxy's.

**Fix.** An id with any final answer is never forgotten, and a resend of it that is turned away is `pending`. The newest 131,072 are kept exactly, and older ones in a Bloom filter of 16 MiB. Its errors turn a refusal into `pending`, which is safe. A bounded set alone would have broken the promise again at its bound. The answer is noted when the reply arrives, before any check can throw. Cancels count, and only a gateway's own 4xx is unsent.

The SDK's `Attempts` kept an `expired` from one gateway over the other's `applied`. A certified answer now wins.

**Cost.** About 30 MB for a client that has paid over 131,072 ids. By arithmetic, one refusal in 200 is `pending` after ten million, and most are after a hundred million.

**Test.** `attempts.csv`, which `AttemptsTest` and `attempts.test.ts` both run.
