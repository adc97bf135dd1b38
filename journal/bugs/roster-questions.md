# One participant's questions for the roster held up every payment

**Found by** a model-run review of 4.0.0, and shown on real processes by a model-run test of what one bank can do to the others.

**How it showed.** Among 1,505 banks, one asked each member for the roster 4,000 times a second. Another bank's median wait rose from
13 to 732 ms.

**Cause.** The question was charged as one proof, though its answer had 260 KB and was encoded on the loop that executes blocks.
Handovers and agents each had a limiter of their own, and the roster had none.

**Fix.** Every answer is charged by its bytes, to one bucket for each bank, where it leaves. That replaced both limiters. A question's
turn on the execution loop is also weighed by the banks, nodes or agents that its answer will list. Without that, ten banks within
their buckets could still have filled the loop.

**Not chosen.** Charging the common rate only afterwards would give a greedy bank as many turns as an honest one, each hundreds of
times as long.

**Cost.** An answer is encoded twice, once to weigh it. A bank gets at most 64 MiB a second from each node.

**Test.** `ParticipantsQuestionsTest.aParticipantCannotHaveAMemberEncodeTheRosterWithoutEnd`.
