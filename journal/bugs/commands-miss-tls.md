# Commands lost a process that was given TLS

**Found by.** A model-run test of the operator's tools.

**How it showed.** After a gateway got its own address and a certificate, `rotate-key payment` took it for down and revoked the key that it used. `up` waited for it in vain.

**Cause.** Commands called the address that `cluster.json` had from the start, and a refused connection counted as a stopped gateway.

**Fix.** Where a process's settings have TLS, commands take its address from there and trust exactly its certificate. A rotation revokes nothing while a gateway's process runs and has not answered.

**Test.** `OwnSettingsTest` and `RunAgainTest.aRotationRevokesNothingWhileARunningGatewayHasNotHeardOfIt`.

**Cost.** Each command reads the settings of the folder's processes.
