# Abandoning a branch dropped waiting messages

**Found by** a model-run test of ceremonies and messages.

**How it showed.** Both banks reported with `--abandon-branch`. A recall, and the message of a return that the ceremony kept, never arrived.

**Cause.** The command set the gateway's whole folder aside.

**Fix.** It moves the letters and the inbox's mark back. The gateway [drops what the restart has voided](voided-credits-in-the-inbox.md). If the command is killed between the two moves, they stay in the folder that was set aside.

**Test.** `AbandonedMessagesTest`.
