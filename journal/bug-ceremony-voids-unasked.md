# A restart plan could void an answer that one more report would have kept

**Found by.** The manual admitted it.

**How it showed.** Where a proposer had signed two branches, the plan dropped both with a note, even if a bank with a batch in them had not reported.

**Cause.** Only a presented certificate made `plan` and `sign` refuse.

**Fix.** They refuse until every bank with a batch in such a block has reported, or all add `--void-lost-blocks`. They name the banks that have not reported. The height that a bank has seen is now the highest of all its gateways.

**What remains.** If every honest signer of a certificate has lost its disk or stays away, and its holder stays away too, the reports are the same as if it had never existed. No plan can keep it, and a ceremony that waited for every bank could be stopped by one. For the same reason offline `verify` cannot know of a restart that none of its files mentions.

**Test.** `LossesTest`.

**Cost.** None.

**An independent check** found that no plan can keep a certificate of which no report has a trace, but that it need not be voided unasked. The ceremony could ask for `--void-lost-blocks` whenever too few members report from whole disks.
