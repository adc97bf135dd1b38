# The filler of a closed signing record could zero the next one's votes

**Found by** a model-run review of the move of a signing record.

**How it showed.** In a test of the log. It was opened three times in one process, as a ceremony's commands do. A synced record then read as damaged, which costs a node its key.

**Cause.** A closed log's filler went on, and at its end renamed whatever had its file's name. That could be the next log's spare, which was still to be filled, and which then became a segment. The same rename could slip past a fence or a move that was emptying the folder.

**Fix.** A filler changes no name once its log is closed.

**Test.** `RecordLogTest.theFillerOfAClosedLogTouchesNothingOfTheNext`, which failed before.
