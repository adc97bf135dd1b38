# With `client_ca`, commands failed halfway through a renewal

**Found by** a model-run test of the operator's tools.

**How it showed.** While only one of a process's certificate and key had been replaced, commands could not call it, though it went on serving with the old pair.

**Cause.** A command shows the process's own pair as its client certificate, and read it from the files in the settings.

**Fix.** The process keeps the key that it has taken up as `listening.key`, beside the certificate that it already kept. Commands show that pair.

**Cost.** A second copy of the key, in the process's folder.

**Test.** `EditedSettingsTest.commandsFollow…`.
