# A signer's node that loses its disk follows the old committee and takes a seat in it

**Found by.** A model-run test of the fixes to the restart ceremony.

**How it showed.** With two members away, four of seven banks signed a plan that ended at height 42, and a fifth held back and kept its key. One signer's standby lost its data folder and was started again. The two members returned. The standby followed them, was swapped in, and had a seat at height 158 while its bank's signature was open.

**Cause.** As in [signer-helps-with-another-data-folder](signer-helps-with-another-data-folder.md): the mark that keeps a node out is in its data folder, and no start writes it again.

**Fix.** The same: the mark lies beside the identity key.

**Test.** `RestartSignaturesTest.aSignerStaysOutWhenItLosesItsDisk`.

**Cost.** None.
