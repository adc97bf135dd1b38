# The cursor passed over rejections well within its limit

**Found by** reading, and by a seed of `PaymentRecordTest` that failed once another cure had changed when pages are read. Neither case showed on real processes.

**Cause.** Above 32 runs of numbers a cursor closes its oldest gap. It did that at a gateway that was still fetching its twin's logs, where a gap is a log that has not come yet. It also counted the pieces of
one process's numbers as runs, and closed the gaps between them, whose numbers surely exist.

**Cure.** It counts processes, closes a gap only between two of them, and only at a gateway that has all its twin's facts. Until then a full cursor waits.

**Tests.** `aGatewayThatIsStillFetchingClosesNoGapOfACursor` failed before. `rejectionsThatComeOutOfOrderAreNotTakenForManyProcesses` is the seed's case by itself.
