# `submit` had a twin rejected because 1.0.0 had paid its like

**Found by** a model-run test of [the search for moved twins](unsealed-twins.md).

**How it showed.** 1.0.0 paid one of two twins of the same amount. After the upgrade, `submit` sent the file unchanged, and the other was `RJCT AM05`.

**Cause.** The gateway takes a paid twin that a request lacks to have moved. `submit` splits a large file, and resends only what is open.

**Fix.** On a ledger that 1.0.0 founded, each request also shows the file's other twins of the same bank, equal amounts first, with the obstacle `sent_apart`. Those are not settled.
If they do not all fit into the request's 20,000 elements and 7 MiB, the last has `more_sent_apart`, and the gateway leaves pending what it would have rejected.

**Failed attempt.** Showing only the equal amounts. Before an unused first id is taken, the 16 places behind the request's last twin are checked whatever their amounts, so the twins were still rejected.

**Still open.** If the paid twin is among those that do not fit, its equal and the bank's later rows stay `PDNG` at every resend. Their ids stay unused. `SplitTwinsTest.soIsAnEqualWhoseRequestHasNoRoomToShowIt` is expected to fail.

**Test.** `FarTwinsTest.oneThatIsStillInItsPlaceReplaysAndItsEqualInAnotherRequestIsPaid` and `SplitTwinsTest`.

**Cost.** On such ledgers, a request with many twins has up to 20,000 elements. The time was not measured.
