# A participant was given every bank's opening balances

**How it showed.** `genesis join` demanded `opening.balances` of a bank with no node, and kept a copy.

**Cause.** The command treated all banks alike, though only nodes read that file.

**Fix.** Only a bank with a node is asked for it. If a participant names it all the same, it is neither read nor kept. A founder still sees the balances, since it endorses them, and `security.md` says so.

**Test.** The participant's case in `ConsortiumTest`.
