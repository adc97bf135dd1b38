# `gateway backup` failed while the listed writer was down

**Found by** a model-run test of the gateways.

**How it showed.** The spare had taken over and served, and the command said that the writer did not answer.

**Cause.** It asked only the gateway that the cluster's file lists as the writer.

**Fix.** It takes the first of the bank's gateways on this host that answers. A spare's index is as good, since a restored gateway fetches whatever it lacks.

**Test.** `FailedGatewayTest.aBackupComesFromTheSpareWhileTheWriterIsDown`.

**Cost.** Up to 5 s for each gateway that is frozen.
