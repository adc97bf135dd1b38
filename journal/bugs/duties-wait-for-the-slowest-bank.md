# No planned stop while one bank of a process was being restored

**Found by** a model-run test of the gateways.

**How it showed.** SIGTERM ended the process at once, and 16 open calls of a healthy bank got no answer. Meanwhile a struck token stayed valid, and a bank whose opening had failed was not tried again.

**Cause.** The process was given those duties only after its last bank had opened.

**Fix.** It has them before the first, and each failed opening goes to `Revival` at once. A planned stop no longer waits for a bank that is opening. An opening that takes over 2 s makes room for the next, since a bank that has an index may now be slow too. Restores have a limit of their own. An opening that fails halfway now gives its folder back.

**Test.** `ProcessDutiesTest.whileOneBankOpens…`. The signal itself was tried only by the finder's script.
