# A spare adds a later directory to its copy of `upgraded`

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** With two late banks, the spare's bank paid a moved agent's old pacs.008 again.

**Cause.** In a folder of 2.0.0, `Inheritance` takes the copy for the note of a start that failed, adds today's rows and counts the banks anew. The manual no longer advises the copy for a spare's old folder.

**Open.** It has no test yet.
