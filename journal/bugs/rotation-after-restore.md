# A restore followed by `rotate-node-key` costs an archive its stored segments

**Found by** a model-run test of the fixes to storage and the operator's tools.

**How it showed.** An archive was restored from its own older backup, and its key was replaced before it started. It counted none of the segments that it had stored after the backup, and had to fetch their blocks from peers.

**Cause.** `StoredCatalogue.signedIn` accepted only the present identity key, and `write` then replaced the page that it could not verify.

**Fix.** The command notes the public key that it replaces beside the key file, where a restore does not reach. The node accepts pages signed with it, signs every page again, and deletes the note. So a stolen key is believed no longer than if the node had started just before the rotation. Having the command sign the pages was dropped: a rotation after a break-in must not wait for a store.

**Test.** `ReplacedIdentityTest`.
