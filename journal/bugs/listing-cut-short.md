# An empty page of a listing made a gateway delete its backups

**Found by** a model-run test of storage, with a mock S3 server whose first page was empty and said `IsTruncated`.

**Cause.** The listing stopped at the first empty page, which had been meant to end an endless one, and passed for whole. The sweep
then found no manifest, and removed every piece. A proxy's HTML page with status 200 passed for an empty listing too.

**Fix.** Only `IsTruncated: false` ends a listing. Any other end, or one of more than 4,096 pages or 131,072 names, is a failure.
The sweep removes nothing unless the listing has the manifest that it has just published. A node reads its signed list by name
before it replaces it, so a listing that hides it loses nothing.

**Test.** `BucketAnswersTest`, `AutomaticBackupsTest`, `PledgedBlocksTest`. **Cost.** None.
