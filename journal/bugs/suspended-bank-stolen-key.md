# A suspended bank's stolen key could not be revoked

**Found by.** A model's reading of the operator's tools.

**How it showed.** A suspended bank cannot act, so the thief could pay from the moment of its reinstatement.

**Cause.** The rules let the consortium revoke any bank's key, but no command wrote that proposal.

**Fix.** `propose revoke-key BANK KEY`, to which `bank revoke-key` points a suspended bank. Letting the bank act alone would need a new version of the rules, and gain little: the key cannot pay until the same banks approve the reinstatement.

**Test.** `RunAgainTest.theConsortiumRevokesAKeyOfASuspendedBank`.

**Cost.** None.
