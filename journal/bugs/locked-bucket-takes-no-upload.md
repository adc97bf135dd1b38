# A bucket with Object Lock refused every upload

**How it showed.** A mock with Amazon's rule refused all of a gateway's backups. No real S3 was used.

**Cause.** S3 demands `Content-MD5` or one of its newer checksums for an object that gets a retention period. We had switched the newer ones off, since not every server knows them.

**Fix.** Every upload has `Content-MD5`, for which its content is read once more. No upload is multipart. A delete names no version, so a locked or versioned bucket takes it and hides the object, and the manual asks for a lifecycle rule.

**Test.** `BucketAnswersTest.anUploadHasTheChecksumThatABucketWithObjectLockDemands`.
