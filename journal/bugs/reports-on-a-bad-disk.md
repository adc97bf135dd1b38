# A report got 500 on a full disk, and no answer on a hung one

**Found by** model-run tests of disks and of the gateways.

**How it showed.** With a full disk, `/v1/report` said that "the outcome is unknown". With a frozen one, `day report` waited for good beside a healthy spare, since an idle gateway stays healthy.

**Cause.** No route named a failure of the disk, and a report has no timeout, since it may rightly take hours.

**Fix.** Either is now 503 `disk_failed`, on which clients go to the other gateway. While a report, a hold's lookup or a snapshot waits, `DiskWatch` tries the disk, and gives up when that takes over 5 s. The hints of where days ended no longer fail anything, so net positions need no free space.

**Beside it.** A 404 `no_entries` lacked the headers from which its reader is told to go on.

**Test.** `ProcessDutiesTest` and `DiskWatchTest`.
