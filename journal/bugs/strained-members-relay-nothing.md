# On a ledger with no standby, no message moved while the members were strained

**How it showed.** On a machine with eight times more runnable threads than cores, `SpellingsWithShortSealsApiTest` once got `PDNG`, `message_not_saved`, for a paid pacs.009. A gateway says that after 10 s without a second disk. The ledger was making blocks meanwhile.

**How it was found.** With a line of log for each event of a message, 293 further messages took 60 to 90 ms in the median, and 1.1 s at most. So the test's JVM was also stopped for 0.3 to 0.9 s every two seconds. Messages then waited up to 6.4 s, mostly while the JVM ran.
The first guess was the backup, since the wait ended with it. But it had only begun at the receiver's first answer, and took 60 ms. No letter at all had passed. A second log showed all four members strained, and both gateways with no relay.

**Cause.** A strained member gives up relaying, so that ordering goes on. That assumes a standby, which carries nearly all letters anyway. On a ledger with none, a short stall of the members' host stopped every offer, verdict and return for seconds after it. The lag that makes a member strained fades at half the speed of time.

**Cure.** Where the roster has no standby, a strained member goes on relaying, within its usual rate. Nothing changes for a ledger that has one. If all of its standbys are down and all members are strained, letters still wait. Relaying there too would put load on members just when the ledger is overloaded, and that was not measured.

**Test.** `PostTest.strainedMembersRelayIfTheLedgerHasNoStandby` failed before the cure. The test after it is the open case.
