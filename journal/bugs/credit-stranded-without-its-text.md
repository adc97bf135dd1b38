# A credit stayed at `await_message` after a lost disk

**Found by** [the final record](../final-record.md), in which one wipe under load stranded 62 credits.

**Cause.** The text of an offer reaches the twin and the backups only after it is handed out. No resend brings it back once it is paid.

**Cure.** The payer's record has the same text, and the credit's seal proves it. So `LostTexts` asks the payer for the text of each credit that a cursor or a search has shown as `await_message`. The payer answers only the bank that it has paid.

**Not chosen.** Holding each acceptance until its text is on two disks would add a trip and a sync to every payment, and stop a bank whose twin is down.

**Left.** The text is gone if both banks have lost it, or if the payer's record has run out. A gateway forgets what it seeks at a restart or after a day, until a search shows the row again. A return whose message was acknowledged is not fetched, since only its letter says which payment it is of.
What the bank had accepted is lost with the text, so the row cannot show that a payer without a gateway has paid another account.

**Test.** `LostTextsApiTest`. `RecordApiTest` still has the case in which both banks lose the text as a known bug.
