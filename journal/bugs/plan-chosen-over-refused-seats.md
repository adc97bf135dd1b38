# A restart was chosen over the refusals of the banks that it seated

**Found by** a model-run test of the latest fixes, on real processes.

**How it showed.** With seven banks and four seats, two members lacked the plan's identity keys and refused. The others accepted, the two then signed, `finish` exited with 0, and the ledger never resumed.

**Cause.** A bank checked its seat only until two thirds had accepted the plan, and nothing required a seated bank's acceptance.

**Fix.** A plan counts as accepted only once the banks of 2f+1 of its seats are among the two thirds. Until then nobody confirms, so nobody is locked, a bank that cannot take its seat goes on refusing, and any bank can plan with other members. No option waives this. A plan that is carried to a later ballot must show those acceptances from the ballot that it was first carried from, and its seats are not asked again: the banks that are locked on it must have a way on. `sign` and `finish` name a node that lacks its key, seated or not.

**Failed attempt.** The first fix took any carried plan to have passed. A model-run test of it moved the acceptances to `carried_from` by editing the file.

**Not chosen.** Asking every seat. One silent bank could then stop each plan that seats it.

**Test.** `RefusedSeatsTest`, on real processes. Without the fix `finish` exited with 0. One case of `CallOffTest` had finished such a plan. It now seats the banks that sign, so that only `--members-gone` stands in its way, as it means to test.

**Cost.** A plan that seats more than f banks which report and then stay away must be made again.
