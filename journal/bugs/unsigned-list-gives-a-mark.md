# A gateway took its mark from a list that nobody had signed

**Found by** an independent test of the backups.

**How it showed.** Eight changed bytes in the backup store gave a wiped gateway its twin's mark.

**Cause.** The signature of a backup of messages was not checked, so that those would outlive a new payment key.

**Fix.** Each list is sealed with the salt secret, and only an authentic one names its maker.

**Test.** `BackupSuccessionTest.aListThatWasAltered…`.

**Cost.** A backup of the preview of 6.0.0 gives no mark once the payment key has been replaced, so the credits are told again.
