# A spare showed outcomes that its writer then called new

**Found by** a model-run test of the gateways, and left open by [the setting `gateways`](refused-beside-an-unheard-twin.md).

**How it showed.** Both settings leave the number out, as after an upgrade. The spare's letters are lost, and the writer is wiped. A transfer times out, a lookup at the spare says `applied`, and a resend at the writer says `replayed: false`.

**Cause.** Only the writer took care, and it cannot know of a gateway that it has never heard from. The spare does know of the writer.

**Fix.** `Introduction`. With no number stated, a gateway that knows of another shows no outcome until the writer of the last opening has answered it, or that opening is its own. From that answer on the writer asks it, or
calls everything a replay. Earlier writers are deposed, which the members tell them. The index, receipts and the feed all wait for it, the last two with a proven head at their height, so that no later opening is missed.
A reader that waits counts as a caller, so a dead writer is still replaced with no operator.

**Test.** Three tests of `FirstAnswersTest` failed with the rule switched off. It was shown in the simulator only. The test of a restarted writer now gives its spare a number, so that the spare still shows the outcome.

**Cost.** None where the number is stated. Otherwise such a gateway shows no outcome if it starts in an outage and reaches no writer, or while it indexes a long chain beside a dead one.
A receipt or page above its last proven head takes one more question.

**A gap,** which a model-run test of this fix found on real processes. A writer that a stranger had superseded went on showing outcomes, since it looked for signs of another only until it had opened. Another's opening is now such a sign.
The test is `FirstAnswersTest.aSupersededGatewayShowsNothingUntilItsSuccessorHasAnsweredIt`.

**A trap.** An index that may not answer says that it knows no id, and `usedAmong` took that for "unused". It now waits.

**Left.** A writer with no number can still call new what one of these has shown:

| The other gateway | Why it does not wait |
|---|---|
| Has no sign of a twin: no `spare`, no `twins` file, and no batch since its start | It sees exactly what a bank's only gateway sees after a restart, which must give outcomes in an outage. `FirstAnswersTest.norOneThatHasNoSignOfAnother` is the known failure |
| States a number | That is the bank's word that all gateways have it. It cannot see the writer's settings. A flag in the opening would show them, which was not built |
| May not sign | It can never take over, so a suspended bank could never read its feed |
| Was answered, and is cut off while a third has taken its place | To the writer the third looks like the second after a restart |

For the first, three demands exclude each other. A gateway that reaches one node gives outcomes. A sole writer with the settings of 2.0.0 says `replayed: false` to a resend. And none says so after a read.
The writer gets the same messages whether or not such a gateway exists, so one of the three must go.

The other rows are choices, and not impossible. These cures were not tried. With that flag, only a spare whose writer states no number would wait. A writer asks the members before it calls an outcome new, so it could say "replay" while its bank is suspended.
An id that each data folder keeps and each letter carries would tell a third gateway from a restarted second, and a wiped one would err safely.

**Not chosen.** Members could tell the writer who else has polled them. That misses `own_floor` reads and answers from the index, which are all that a spare can give once it is really cut off.
