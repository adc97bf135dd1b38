# Ended offers and their outcomes were outside the heap's budget

**Found by** a model-run reading of the code.

**How it showed.** Each bank of a process could keep 4,096 ended offers and 100,000 outcomes, whatever the heap. No run was made to exhaust it.

**Cause.** Both were bounded by a count for each bank.

**Fix.** They share the first quarter of the room for letters. Beyond it, the oldest offers are forgotten, and credits are read from the feed when there is room.

**What failed.** The test then found a credit told twice. The one that filled the room was held, and also noted as still to be read.

**Not chosen.** All of that room. They fill it in plain use, and would keep recalls out.

**Cost.** On a small heap, a system that is far behind gets credits by id and `ref` alone sooner.

**Test.** `HostileLettersTest.soDoThoseThatHaveEndedAndTheirOutcomesAndNoCreditIsLostToThat`.
