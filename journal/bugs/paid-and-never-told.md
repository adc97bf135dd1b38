# A return was paid, and its message never sent

**Found by** a model-run test of messages under faults.

**How it showed.** Returns were signed as the ledger lost its quorum for 35 s, and were paid afterwards. A pacs.028 said `ACSC` of 49 of them, and the other bank got no pacs.004.

**Cause.** Only the request stored the message, once it had heard of the payment. It gave up after 20 s, or died with its gateway. A pacs.028 went by the transfer alone.

**Fix.** `Courier` stores the message before the transfer is signed. If no request says what became of that, it asks the ledger, and sends the message or drops it.

That leaves a disk which is lost before a second one has the message. A gateway with no file cannot tell that from a message that was taken. So the sender cancels an id once the message is safe, and nothing says `ACSC` before that mark is certified. It also keeps a resend at `ACSC` when the receiver has since gone down.

**Not chosen.** Waiting for two disks before paying would let a silent receiver refuse a return. Asking the receiver at each pacs.028 would turn `ACSC` back into `PDNG` whenever it is down.

**Cost.** A return or pacs.009 takes one more operation and one more round of consensus before its answer. That was not timed. Before the switch to version 4 of the rules there are no marks, and a pacs.028 goes by the transfer. A bank that is suspended before it sets a mark gets `PDNG` for a pacs.028 until it is reinstated and resends.

**Test.** `MessageLifeTest.aReturnThatIsPaidAfterALongOutageIsToldWithoutAResend`, and the three tests after it.
