# A liar's act in an old block replayed to another result

**Found by** a model-run review of the new acts, and shown by a unit test.

**How it showed.** Voters do not read acts, so a lying leader can have any bytes ordered, and execution refuses what it cannot read. A liar that knew the next
release's format could have its own dated request for a key ordered under 2.0.0 or 1.0.0. This build enacted it in the replay of that block, and so reached
another root than the certified one: at the first start after the upgrade, and in every audit. The same held for:

- a standstill or a safeguard, which two liars can sign with one member that has upgraded early;
- under 1.0.0, a liar's conviction of itself by votes of version 2, and its treasury key once the switch of the rules was agreed. 2.0.0 has this fault too.

**Cause.** Nothing in a block said which acts its voters knew. The version of the rules does not, since a release adds acts without a switch.

**Fix.** A header with acts is now of version 3, which no earlier release can read, and its hash covers that. Execution refuses an act that is newer than its
header (`KnownActs`). Operations need nothing of the kind, since a batch that a release cannot read is in none of its blocks.

**Test.** `ReleasedBlocksTest`, in which every case of an act failed before. The changes to the rules since 80fac96 and d97caa40 were read line by line. The
acts of the membership tests, damaged ones included, were also put into headers of versions 1 and 2 and run on the releases' own jars: 406 blocks on 1.0.0
and 1,266 on 2.0.0 gave the same hash as this build. Each release also made 18,500 blocks of random operations, with about 12,000 batches whose
bytes were changed at random, repeated batches and suspensions. This build replayed them all to the same COMMITs.

**Cost.** A version of the header. The next release that adds an act needs another.

**A block that two releases read differently.** A block of 1.0.0 that was still under way at an upgrade to 2.0.0 was executed by 2.0.0, which enacted the last-named acts.
This was first called incurable. An independent check pointed out that a replay also has the certified COMMIT. So a replay or an audit now runs such a block as 1.0.0
did, and if the certified state root is another, as 2.0.0 did. Any third result is still wrong, and a block that is not yet certified keeps the rule of 1.0.0.
`TwoReleasesTest` failed without that. It takes the state that 2.0.0 leaves from this build, under a header that admits the act.

**Such a block that admits a bank.** Its results name other banks too, and a bank cannot be taken out of the state again, so the state root came too late to tell.
Where the two releases leave different banks, the replay now computes the root of the results for those of 2.0.0, without changing anything, and takes them if the certified
COMMIT has that root. The results hash the banks' names, so at most one release fits. `TwoReleasesTest.soDoesOneThatAdmitsABankWithATreasuryKey` failed without that. Its block also closes
the day, which is the only entry that a bank's feed can get in the block that admits it. It costs no other block anything.
