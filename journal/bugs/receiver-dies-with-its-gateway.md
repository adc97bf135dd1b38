# The sample receivers ended at one failed call

**Found by** an independent trial by a model that followed the manual as a bank.

**How it showed.** The TypeScript sample exited when its gateway restarted, and every later payment was `RJCT AB05`.

**Cause.** Neither it nor the Java sample caught a failure.

**Fix.** Both go on, since an offer with no verdict comes again.

**Test.** The sample was run from its page while its gateway was killed. No test in the suite runs it.
