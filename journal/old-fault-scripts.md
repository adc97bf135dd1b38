# The scripts of earlier bugs, on the new engine

Each bug that was shown on real processes of 4.0.0 or 5.0.0 has a script, which is not part of the repository. Since then the engine for messages, the store and the default rules have all been replaced, so any of those bugs could have come back.

## What ran

All 80 scripts for 4.0.0 and 29 runs of the 27 scripts for 5.0.0 passed, 14 scripts after a change. All but one ran on `54db90a6`. That of camt statements ran later, once its feature was built.
They ran three at a time on a crowded machine, with small heaps and as a rule with no optimising compiler. So their times mean nothing. A script that cannot tell does not count as passed.

## What was adapted

| Scripts | What had changed | The script now |
|---|---|---|
| Forgotten credits, a full disk | One store has replaced the index of credits | Watches the store's folder |
| Zeroed messages, a damaged recall, a damaged mark | Messages and the mark are rows of that store | Damages the store's files too. Any message that was `ACSC` and does not come is a failure |
| One failed write | Its class is gone | Makes the same write to `TableFolder`, and checks that the write did fail |
| A horizon over a cut index, a copy after a weekend | A running member follows no jump of its clock | Restarts the members on the new day |
| Four on copies across an upgrade from 2.0.0 or 3.0.0, among them that of the weekend | This build takes no message before the switch | Switches to version 5, and sends a refused copy again after it. The race of two copies now runs after the switch, and the earlier release pays the weekend's original |
| Copies of what 4.0.0 paid | Version 5 is the default | Switches to it |
| A voided credit | A gateway no longer guesses that it is in a sandbox | Writes `sandbox.json` |
| 250 banks' files at once | Version 5 needs more of a node's heap | Gives nodes 1,800 MiB for 1,700. The gateway, which it tests, is as before |

The script of the horizon passed with no word of the index in the log, so its fault might not have struck. The adapted script was therefore run on 4.0.0, where it paid 4,000.00 for 2,000.00. The other adapted scripts were not run on their old releases.

## What did not run

No script's `--control` ran, and neither did the soaks, floods and measurements of the study of 5.0.0.

## Two changed tests

`SpellingsApiTest` had been changed to pay all of a case's payments before it resent any, so that short seals are made in time. That lost the resend of an offer straight after its payment, also where no seal is short. Only short seals now wait, and the last of those is resent at once.
Giving each case of short seals a ledger of its own lost nothing. Running that class showed [a bug](bugs/strained-members-relay-nothing.md).
