# A recall that was damaged on disk was sent

**Found by** a model-run test of storage.

**How it showed.** One bit of a waiting recall was flipped. After a restart the other bank got it as proven, naming another invoice.

**Cause.** The file's name has its hash. The receiver compared the two, and the sender had reading code of its own that did not.

**Fix.** Both use `Custody.check`. A damaged file is logged as an error and dropped. A resend checks the file too and writes it anew, so no answer rests on a damaged copy.

**Cost.** One read of the file for each resend. A recall whose only copy is damaged needs the resend that its `pending` asks for.

**Test.** `MessageLifeTest.aRecallThatIsDamagedOnItsSendersDiskIsNotSentAndAResendMendsIt`.
