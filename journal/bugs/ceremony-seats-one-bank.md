# A ceremony seated a committee of one without a word

**Found by** a model-run test of the core and the operator's tools, on real processes.

**How it showed.** Three of four banks were told to name fewer members. The only smaller size is one, and that bank then certified alone.

**Cause.** A plan checked only that the size is 3f+1.

**Fix.** `plan` and `sign` refuse it, unless each bank gives `--one-seat`.

**Not chosen.** Refusing it always. Three banks that have lost the fourth for good could then never restart, though they are over two thirds.

**Test.** `BallotsTest`, whose story of a plan without B02 used to pass with no option.
