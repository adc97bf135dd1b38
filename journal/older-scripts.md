# Five older scripts that can no longer tell

Five scripts for bugs of 4.0.0 and 5.0.0 stop before their trigger on this build. This page names the tests that stand in for them. A model compared each script with the tests by reading, and ran none of them.
**No test has a script's whole trigger on real processes.** Four have its cause and promise at a lower level, and one trigger is now refused.

| Script | Why it cannot tell | Nearest test | What that leaves out |
|---|---|---|---|
| [A horizon hides a cut index](bugs/horizon-hides-a-cut.md) | It moves running clocks, which members no longer follow | `WholeIndexTest.noHarmToAnyFileMakesAPaidIdLookNew` cuts the list of files every 59 bytes, with a horizon, and requires that no paid id looks new | It opens the store alone, with no gateway and no resend |
| [A flagged copy after the weekend](bugs/duplicate-after-the-weekend.md) | It pays by message before the switch to version 4, which is refused. It also moves running clocks | `DeciderTest.aFlaggedDuplicateIsHeldAsLongAsItsOriginalMayBeFromBeforeTheSwitch` | It asks only for the decision, on the sixth and seventh day, and pays no original |
| [A respaced copy of what 2.0.0 paid](bugs/respaced-copy-of-an-old-payment.md) | It sends one of its copies before the switch | `DeciderTest.whatTheSecondReleasePaidWithSurplusSpacesKeepsItsStatusOnceTidied` | It respaces a `TxId`, where the script respaces an `EndToEndId`, and 2.0.0 does not run. `ResendsApiTest.everySpacingHasOneIdWhoseCancelTellsTheTruth` respaces an `EndToEndId`, but this build pays its original |
| Two copies race through a spare before the switch | The same refusal | **None has this trigger**, since neither copy can now be paid. `FourthReleaseTest` and `ShortSealsApiTest` check the refusal. `CopiesTest.aCopyThatSharesANameWithItsOriginalPaysOnce` races such copies at a writer and its spare after the switch | The race is simulated |
| [A restart forgets a credit](bugs/credit-forgotten-at-a-restart.md) | It waits for a table file of credits, and fills the larger store too slowly | `CreditRowsTest.theRejectionOfAnOfferNeverHidesTheCreditThatEndedIt` has the order of writes that caused it. `GatewayDiskFaultsApiTest.aCreditThatTheIndexHasForgottenIsFoundAgain` starts from the harmed index, and returns the credit | **None ends an offer by a plain transfer and then restarts the payee**, or has a second bank offer that UETR afterwards |

[An earlier run](old-fault-scripts.md) reports that adapted forms of these scripts passed on `54db90a6`. It names no test for them, and the adapted scripts are not in the repository.
The page of [copies that race to an old writer](bugs/copies-race-to-an-old-writer.md) names `DeciderTest.aWriterOfTheFourthReleaseIsSentAnIdThatACopyLooksUnder`, which no longer exists.
