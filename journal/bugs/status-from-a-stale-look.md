# A pacs.028 said `ACSC` before the message was on two disks

**How it showed.** A reading of the code found it, before any release had it. A bank asks about its own pacs.009 by its UETR and its `TxId`, and the transfer is certified while that request gathers its facts. The answer was `ACSC`, though the message might be on one disk only. The sender stops at `ACSC`, so the loss of that disk would have lost the message.

**Cause.** The request first finds the id unused, and then finds the transfer in the feed by its `TxId`. The feed does not show whether a message is safe, so the id is looked up again. But a sheet of facts keeps each answer under its question, and gave the first one again. The feed's word then stood.

**Cure.** A look at an id names the least height that it needs. For a transfer from the feed that is the transfer's own height, so no earlier answer can stand for it. The last look at the feed, after the open offers, had no such check for a bank's transfer to itself, and has it now.

**Test.** `StatusSearchTest`.
