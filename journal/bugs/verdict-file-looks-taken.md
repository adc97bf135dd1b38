# `message send` succeeded though a rejection was not taken

**How it showed.** A pacs.002 accepted one offer and rejected another that was already paid. The command exited with 0. For a status that is no verdict it said to send the same again. The SDK's `send` threw an `ArrayIndexOutOfBoundsException` if a repeat of a report got more rows than the first, as a group's rejection can while its offers arrive.

**Cause.** Both were written for payments, whose answers have the same rows each time and are done once they are `ACSC`.

**Cure.** The command fails with the advice for the first status that was not taken. An answer with another number of rows replaces the one before it.

**Test.** `SdkMessagesTest` and `SentTest`.
