# `b01-1` named an account, and `alder-1` did not

**Found by** a model-run test of the clients, by reading.

**Cause.** A name that matched no bank was tried again in capitals, and only in an account.

**Fix.** A name in any letter case means the one bank that is spelt so, also where `day`, `feed` and `cancel` take one of the folder's banks.
`pay` and its like knew only the founders, and an earlier release could admit a bank whose name differs from a founder's only in case. So they now
change a name only by a roster that a quorum confirms, as `submit` does.

**Test.** `SpellingsTest.aBankIsNamedInAnyLetterCase` and `GatewayCallsTest.aBankOfTheFolderIsNamedInAnyLetterCase`.

**Cost.** One more read for a name in another case, which is refused while no gateway sees a quorum.

## What that left out

A later model-run test found that `hold show --bank` and the `gateway` commands still refused `b01`. So did `funding --bank` and the commands that sign, and `pay` refused `oak-1` of a bank that had joined.
All now take any case, and `LetterCaseTest`, on real processes, failed for each before. A command that names another bank than a founder or its own makes one more read, for at most half of its `--timeout`.
