# The checks let messages fail with no cause

**Found by** a model-run review of the project's checks.

| Check | It passed | It now demands |
|---|---|---|
| The fault run's offers | Any `RJCT` on which both banks agreed, or that the payee never saw | The same code at both banks, and that code's cause. `AB05` and `TM01` come only at the deadline, and only within 10 s of a fault or if the system stayed silent |
| Its returns | `DS02` if any gateway may have waited 7 s | Also a harmed gateway of that bank or an outage, and 7 s with a quorum |
| Its messages | All, since it followed none | Each final return, stored recall and credit is taken in the end, unless two gateways' disks were lost. `delivered` follows an acknowledgement |
| The simulator's `Agreement` | Any `RJCT` of a rogue's offer | No transfer of that id and amount reaches the payee, unless the answer named it |

**Cost.** A fault run takes 20 s longer for its calm end, and up to 30 s more while the last messages come again.

**Test.** `VerdictTest` doctors a record for each rule, and `AcceptedOffersTest.theCheckerFindsARejectionOfWhatEvenARogueHasPaid`.
