# A spare adds a later directory to its copy of `upgraded`

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** With two late banks, the spare's bank paid a moved agent's old pacs.008 again.

**Cause.** In a folder of 2.0.0, `Inheritance` takes the copy for the note of a start that failed, adds today's rows and counts the banks anew.

The same followed with no copy, if a spare was first started on a later directory and wrote before its bank had marked. And `add-spare` gave a new spare no note.

**Fix.** A start that may yet fail writes a draft under another name, and only a draft is added to. It becomes `upgraded` once the folder is open, so a copy stays as it is.
A spare's own snapshot marks nothing unless an operator renames it, and until its bank has marked, that spare claims no agent. A gateway that has the note marks through the writer if it stands by.
`add-spare` copies the note.

**Test.** `InheritanceTest.aCopyInAnOldFolderStaysAsItIs` and `UpgradedSpareTest`. On a ledger that 2.0.0 had run, with the spare first started on a later directory, the new bank paid the resend before the fix, and said `ask_former_bank` after it.

**Cost.** If a bank's writer is lost before it has marked, or is a program that uses the SDK, an operator must rename one file at the spare. Until then that bank's claims and the others' new agents wait.

**What remains.** A gateway whose settings do not call it a spare takes the directory of its first start for that of the upgrade. Nothing that an earlier release stored could contradict it.
