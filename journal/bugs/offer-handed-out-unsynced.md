# A loss of power left a credit without its message

**Found by** an independent test of payments by message.

**How it showed.** A gateway lost power 70 ms after an acceptance. The payment was made, and the cursor said `await_message` for good.

**Cause.** A page waited until its offers were written, but their sync came 200 ms later. A twin gets only what is synced.

**Cure.** The page waits for the sync, and so does an answer that tells of a rejection. Callers share their syncs.

**Cost.** Each page of offers waits for one sync of the gateway's disk, and twins fetch texts more often. That was not measured.

**Test.** The script that found it, which shuts an ext4 down, had the credit told with its message in both tries whose offer only one gateway had. No test of the project's own drops unsynced writes under the record.
