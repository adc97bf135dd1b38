# A resend in another version was `ACSC` with its message on one disk

**Found by** two independent tests, of the clients and of a record of calls.

**How it showed.** A paid return was rightly `PDNG` while its receiver was down. Its resend in version 9 of the schema was `ACSC` at once. The sender's disk was then lost, and the message never came.

**Cause.** The payer asked the ledger for the mark of a kept message only if a resend had no salt. The courier took a salt that did not open this text for a message that needed no keeping. Each took the other to have checked. A return whose payment was not found again went round both.

**Cure.** `Courier.tell` answers for every paid message. Where it cannot send the text, it answers by the mark, or by a seal which shows that no message follows.

That alone left such a resend pending for good once the first text was lost. So the courier now sends it, and a receiver takes a message that opens the seal under the element names of any version.

**Not chosen.** The sender could rename the elements back, so that earlier releases could read the letter. The receiver would then get a message that is valid in no version.

**Left.** A resend that differs in more than those names opens no seal. It stays `PDNG` until the first text is safe.
The cursor says `debit` as soon as the feed has the transfer. So a bank that books from it must still resend a return or a pacs.009 until the call is final.

**The smallest design for that.** It has not been built. The feed has no entry for a mark, which is a cancel, so the record must ask for it.

1. `RecordRow.Paid` gains one bit, for a sent transfer whose seal announces a message. `IdentifierCheck.announcesMessage` reads that from the feed's entry.
2. A search or the cursor looks up the marks of a page's rows with that bit, in one call to the gateway's own index. A row with no mark is `PDNG`, with the reason `message_not_saved` and the step `resend`. A spare that is behind errs only towards `PDNG`.
3. The cursor must tell such a row again. It already does so for a row that it told without its text, by the fact `TextOwed`. It would note the same fact here, and a sweep would end that debt once the mark is there.

Holding the cursor at such a row would spare the third step, but one receiver that is down would then stop all of a bank's outcomes. A suspended bank can set no mark, so its rows would stay `PDNG` until it is reinstated.

**Test.** `SafeLettersApiTest`.
