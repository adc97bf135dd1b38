# A row that was told without its text was not always told again

**Found by** a record of 21,398 orders at 200 a second, while both gateways of four banks were killed, paused, wiped and given old folders, and by reading the cursor.

| How it showed | Cause | Cure |
|---|---|---|
| Eight paid returns never ended for a payer that followed only the cursor | A return's text is noted after it is paid. A kill in between left a `debit` with only a derived id. The resend brought the text, but only credits were told again | Every paid row that lacks its text is told again |
| A credit stayed at `await_message` in the cursor while both searches said `credit` | The only note that it was owed was on the disk of the gateway that had told it, which was then wiped | The note waits up to 2 s for the twin or the backup store |
| The same, in a unit test only | A gateway that was behind the cursor took the news of a late text for that of an unpaid row, and marked it as told | It gives nothing until its feed has reached the cursor |

**What is left.** With no second disk the note can still be lost. Carrying the owed rows in the cursor would need none, but their number has no bound.

**Tests.** `PaymentRecordTest.aDebitThatWasToldWithoutItsText...` and `aGatewayThatIsBehindTheCursor...` failed before. The wiped gateway failed in a script, which is now a case of `RecordAtTwinsTest`.
