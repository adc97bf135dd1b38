# A resend of a rejected pacs.008 lost its reason, and a new gateway its salt

**Found by** reading the manual against its promises.

**How it showed.** Once the directory had been put right, a resend got `DS02` in place of its first code. After a key
rotation, a gateway without `BANK.salt` answered `PDNG salt_key_missing`.

**Cause.** The cancel held the content but not the reason, which was worked out anew each time. The secret lay only in a
file that is easy to leave behind.

**Fix.** A rejection's seal holds the reason in its tag. A rotated payment key's file holds the secrets too, and a
gateway also recognises seals that were made from its key alone.

**Test.** `IsoApiTest`, which had expected `DS02`, and `SaltFileTest`.

**Cost.** Members see why a transaction was rejected, as they see why one is declined.

**Still open.** Earlier rejections hold no reason, and can get `DS02`. We first argued that this must stay. An
independent check showed that a reason which lies in the transaction itself can be worked out again. A secret that is
in neither file is gone.
