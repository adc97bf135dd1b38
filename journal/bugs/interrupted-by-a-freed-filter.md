# A reader was left interrupted when its filter was freed

**How it showed.** `OldIndexTest` failed once on a crowded machine, with `sleep interrupted` in a thread that nothing interrupts.

**Cause.** A large id filter lies outside the heap, in a shared arena that is closed when a larger filter replaces it. If a thread
is reading the arena just then, the JVM throws in that thread and also sets its interrupt flag. The gateway caught the exception and
left the flag set, so the thread's next wait or file operation would fail.

**Cure.** The read clears the flag together with the exception.

**Test.** `FreedFilterTest` frees a filter under a reader 300 times. It failed in the third round.
