# One bank's offers kept all others out of an inbox

**Found by** a model-run test of messages.

**How it showed.** While one bank offered 2,000 payments a second, none of another's ten was paid, though the payee's system answered all the time.

**Cause.** The inbox was one queue, and a page took offers before anything else.

**Fix.** A page takes in turn from a queue for each sender and kind.

**Cost.** Messages of different senders no longer come in their order of arrival.

**Test.** `TrayTest.aPageTakesFromSendersAndKindsInTurn`.
