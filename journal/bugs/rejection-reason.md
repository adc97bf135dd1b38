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

**Earlier releases** stored no reason, so a resend gets the cause that the transaction has now. At first that held only for 2.0.0's sealed rejections. Those of 1.0.0 are bare cancels, and came back as `DS02`
though their cause was still there. Now a bare cancel in a block of 1.0.0 gets that cause too, as 1.0.0 itself answered (`LikenessTest`). That costs one proven header for each such block.

**Still open.** An earlier rejection whose cause has gone is `DS02`, since nothing holds its reason. A secret that is
in neither file is gone.
