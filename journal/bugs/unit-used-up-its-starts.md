# A command could not start a unit that had used up its starts

**Found by** a model-run reading of the operator's tools.

**How it showed.** Only with a mock `systemctl`. After a reboot inside a ceremony, a gateway's unit fails ten times on `restart_pending`, and systemd then refuses the start by `restart finish` for five minutes.

**Cause.** The limit on starts counts a person's too.

**Fix.** Commands call `systemctl reset-failed` first, which the polkit rule now allows. The verb's name was checked against systemd's source. No real systemd has run it.

**Test.** `SystemdTest`.
