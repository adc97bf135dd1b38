# `submit` of a pacs.008 gave up in an overload

**How it showed.** After about 4 s of 429 it blamed an id, and left the file part paid.

**Cause.** For a request that was refused unread, the command made up an empty outcome for each row. The reader of a pacs.008's outcomes then found no id in them, and threw.

**Cure.** Such a request has no outcomes to read. Its rows are sent again until `--timeout`, like those of a CSV file.

**Test.** `SubmitMessagesTest.aFileIsSentOnAfterALongOverload`.
