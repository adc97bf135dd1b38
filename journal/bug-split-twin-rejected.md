# `submit` had a twin rejected because 1.0.0 had paid its like

**Found by** a model-run test of [the search for moved twins](bug-unsealed-twins.md).

**How it showed.** 1.0.0 paid one of two twins of the same amount. After the upgrade, `submit` sent the file unchanged, and the other was `RJCT AM05`.

**Cause.** The gateway takes a paid twin that a request lacks to have moved. `submit` splits a large file, and resends only what is open.

**Fix.** On a ledger that 1.0.0 founded, each request also shows the file's other twins of the same bank and amount, with the obstacle `sent_apart`. Those are not settled.
If they do not all fit into the request's 20,000 elements and 7 MiB, such a twin can still be rejected. That rejection is certified, and pays nothing.

**Test.** `FarTwinsTest.oneThatIsStillInItsPlaceReplaysAndItsEqualInAnotherRequestIsPaid`.

**Cost.** On such ledgers, a request with many equal twins has up to 20,000 elements. The time was not measured.
