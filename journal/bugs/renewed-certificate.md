# Commands lost a running process once its certificate was renewed

**Found by** a model-run test of the operator's tools.

**How it showed.** After the certificate's file was replaced, as a renewal does, `status` called the node and gateway down, `pay` failed, and `restart report` went through on a running ledger.

**Cause.** Commands trusted the certificate in the file, and a process serves the one that it started with.

**Fix.** A process writes its certificate into its file `listening`, and commands trust that one too.

**Not chosen.** Taking every address from the settings. An operator may have pointed `cluster.json` at a proxy.

**Test.** `EditedSettingsTest.aGatewayIsTrustedWhileItsRenewedCertificateWaitsForARestart`.
