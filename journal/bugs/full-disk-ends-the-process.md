# A disk that was full for ten seconds ended the gateway's process

**Found by** an independent record of a gateway under faults.

**How it showed.** A process of one bank logged `gateway_failed` and ended.

**Cause.** A bank was opened again only while another bank of the process still ran.

**Fix.** After a fault of the disk it is opened again in any case.

**Test.** `RevivalTest`.
