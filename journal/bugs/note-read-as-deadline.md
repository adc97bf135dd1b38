# The end of a note was read as a deadline

**Found by** a model-run test of [the fix for shifted rows](shifted-row.md).

**How it showed.** Under `id,from,to,amount,#note,deadline_ms`, a row that ended `Invoices 12,13` was sent with a deadline in 1970. It was declined, and its id was used up.

**Cause.** `ShiftedCells` looked only as far as the last needed column. It also knew one sign of a shift, a short row, since the parser hides quotation marks and spaces.

**Fix.** An optional cell behind an unquoted text is in doubt unless its value ends no text. Two more signs hold in a file of whole rows too: a deadline of fewer than 13 digits, and a lone space after the
separator. The second also stops `Invoices 12, 13,75.50` from paying 13. `Openings` shows how a cell was written, so a quoted text is never in doubt.

**What no reader can find.** Under `#note,amount,#fee`, a program writes the note `Invoices 12`, the amount 13 and the fee 75.50 as `Invoices 12,13,75.50`. A person who means 75.50 and forgets both the quotes and the
last cell writes the same bytes. In a file of whole rows, a reader that refuses the one refuses the other, and with it every export that has an unquoted text before its amount and a number after it. `aFileWhoseRowsAreAllWholeIsReadAsItStands` holds that side.

**Test.** `TransferCsvTest.theEndOfANoteIsNotTakenForATerm`, of which eight cases failed before, and `quotesAndSpacesAreSeenFarIntoAFile`.

**Cost.** In a file with short rows, an unquoted note before a short `reference`, or before `1` or `yes` under `linked`, needs quotation marks.
