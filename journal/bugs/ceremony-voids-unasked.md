# A restart plan could void an answer that one more report would have kept

**Found by.** The manual admitted it.

**How it showed.** Where a proposer had signed two branches, the plan dropped both with a note, even if a bank with a batch in them had not reported.

**Cause.** Only a presented certificate made `plan` and `sign` refuse.

**Fix.** They refuse until every bank with a batch in such a block has reported, or all add `--void-lost-blocks`. They name the banks that have not reported. The height that a bank has seen is now the highest of all its gateways.

**What remains.** If every honest signer of a certificate has lost its disk or stays away, and its holder stays away too, the reports are the same as if it had never existed. No plan can keep it, and a ceremony that waited for every bank could be stopped by one. For the same reason offline `verify` cannot know of a restart that none of its files mentions.

**Test.** `LossesTest`.

**Cost.** None.

## A certificate of which no report has a trace

**Found by** an independent check of the argument above: no plan can keep it, but it need not be voided unasked.

**Fix.** A report, now of version 3, names the voting keys whose records it read whole, and says whether every gateway of the bank had certificates. `plan` and `sign` ask for `--void-lost-blocks` unless 2f+1 members are whole, or f+1 are and every bank speaks for its gateways (`Doubt`). Asking whenever fewer than 2f+1 are whole would ask in every ceremony after lost disks, and teach banks to add the option blindly.

**Replaced.** A report could not tell an old copy of a disk from the newest, nor [a gateway that was wiped and started again](wiped-gateway-counts-as-heard.md) from one that lost nothing. The banks' own word has taken the place of this rule.

**Test.** `UnseenCertificatesTest` and `ConsortiumTest`.

**Cost.** A ceremony after lost disks needs the option if any bank stays away.

## One false date let stale reports pass

**Found by** reading, in a model-run test of the ceremony. Where ledger time is ahead, reports were dated against the earliest that claimed to hold the ledger's end, so one liar could let a report of an earlier ceremony stand in for an absent bank. They are now dated against the latest q - f, of the q that must sign. `ReportsTest.oneBanksFalseDateLetsNoReportOfAnEarlierCeremonyPass` shows it.
