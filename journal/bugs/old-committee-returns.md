# With `--members-gone`, what the old committee certifies when it returns is void

**Found by.** The fix for [a late signature](late-restart-signature.md), and an independent check of its argument.

**How it shows.** More than f members stay away, and the banks restart without them. They come back, cut off from all who know of the restart, and certify with f liars.

**Cause.** They are a quorum, and the signers cannot take their keys away.

**Fix.** None is possible while both of these promises stand.

- **Service.** 2f + 1 members that reach each other certify transfers, and a transfer with that certificate is saved.
- **Restart.** Over two thirds of the banks can restart the ledger without more than f of its members.

Let M be f + 1 members whose banks are not among the signers, and L be f other members. In one run L is honest, M is gone for good, and the signers restart, as the second promise demands. In another there is no ceremony, L is honest, and everybody but M, L and one paying gateway is down. They certify, as the first demands. In a third, L lies: it shows the signers the first run and M the second, and nothing passes between the two sides. Each honest party sees what it saw in its own run, so both sides certify different blocks at one height, with f liars. Nothing here depends on the design, or on clocks, since each run may last as long as it likes.

**The designs that the check named.** A gateway could believe a certificate only once n - q + 1 + f banks have acknowledged it, or under their lease. Both are safe, and both give up the first promise: in the second run they do not serve. With 30 banks the ledger would need 12 up where it now needs five members, and a receipt would need their signatures too. A lease only puts that off until it ends.

**What the ceremony does.** By default it gives up the second promise. No bank confirms a plan until all but f of the banks with a member or standby have accepted it, and so abstain. Only `--members-gone` goes on without them, and `sign` names the members. It is an option of its own, since any one absent bank calls for `--void-lost-blocks`. No signer helps or believes the old committee.

**Test.** `KnownRestartGapsTest.nothingThatTheOldCommitteeCertifiesIsVoidedByAFinishedRestart`, marked `@KnownBug`. `CallOffTest.noPlanIsConfirmedWhileTheOldCommitteeCouldGoOn` shows the default.
