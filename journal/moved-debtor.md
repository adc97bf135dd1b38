# After a change of the directory a pacs.008 was paid again, or shown with the wrong payee

**Found by** a model-run test of the clients.

**How it showed.** When a debtor moved to another bank, the bank that had paid answered a resend with 403, and `submit`
paid it again at the new bank. When a creditor moved, `submit` showed the new account as paid.

**Cause.** Ids belong to banks, and both the paying bank and the printed accounts came from today's directory.

## The principle

A transaction is paid once only if a single bank can ever pay it. A new bank whose directory never had the former one
sees exactly what it would see if the agent were new, so no file at one bank can hold that fact. It must follow from the
message and the genesis, or be on the ledger.

## Fix

The key is the `Agent`: the three identifiers of `DbtrAgt` as the message spells them, normalised as the content is. No
directory or roster goes into it. An agent that has a founder's name, or a founder's BIC that no other bank has, is that founder's, and one with `bank:NAME` is that bank's. Any other belongs to the one bank that
wins it by `Claims`: it opens an empty account whose number is a hash of the agent, and then sends each other bank's account of
that number a transfer that cannot be covered. `unknown_payee` from all of them wins. This needs no new rule, so it works
on every ledger at once, and old blocks replay as before. The `Settler` applies it, so it covers `/v1/pacs.008`,
`submit` and a spare alike. A bank that does not hold the agent uses no id up, and reports no rejection.

A gateway returns the stored accounts where they differ, and `submit` prints those. After a move `submit` asks the
folder's other banks for their word, but nothing is paid on it. `cancel` speaks of one bank's id, and becomes `RJCT` only at
the bank that holds the agent. `verify-message` and statements go by the receipt and the feed, and never read the register.

## Why it is complete

1. The same content has the same agent, since the agent is a coarser function of the same texts.
2. Whether its spelling fixes a bank depends on the genesis alone, which all banks share. Then only that bank settles.
3. Otherwise suppose that A and B both won, and A's mark was opened first. B's tests of all banks in a roster that was
   confirmed after its own opening came after that opening, or they would have been declined for the payer. A was in that
   roster, since it had opened an account. An account never ceases to exist, and a closed or frozen one gives another
   reason than `unknown_payee`. So B lost.
4. A victory is [a note](bugs/reserved-id-speaks-for-the-bank.md) in the ids of the bank, so a spare, a wiped gateway and a restored one all learn it from the ledger.
5. Within one bank, the id is used once.

It assumes that the banks that settle run this code, that none disregards a true mark, and that a caller of `/v1/pacs.008/transactions` names the agent, as
`submit` does. A bank can always spend its own money twice by other means. A ceremony that voids a claim voids every payment after it too.

## What earlier releases paid

They made no claims. Their directories could not override a bank's name or its BIC in the roster, so step 2 holds for a founder's name,
and for its BIC unless [another bank has it too](bugs/shared-bic-pays-again.md). It does not hold for a bank that [joined](bugs/joined-banks-name-not-marked.md). For the rest, the only record outside the old blocks is the directories. So each bank's
gateway puts its own on the ledger at the upgrade (`Inheritance`), [as it was then](bugs/late-bank-marks-a-later-directory.md) and with overridden rows: a public mark for each
identifier that stood for it, and a private id for each that stood for another bank. Either defeats a claim. An agent with
two banks is then settled by neither, and each still answers `ACSC` for what it has paid.

A bank claims no agent that is new to it [until the others have done so](bugs/former-bank-upgrades-late.md). So an old message is safe if

- the new bank's gateway upgraded its folder with the former row in its directory; or
- the former bank's gateway upgrades its folder with that row, at any time, and the new bank did not list the agent at its own upgrade, or had none; or
- the former bank's gateway has done so before the new bank claims.

**Still open** is the case in which none holds, as when the agent moved under 2.0.0 and every directory has forgotten it
(`UpgradedDebtorsTest.norDoesItPayIfNoDirectoryHadTheFormerBankAtTheUpgrade`). 2.0.0 would have paid that resend again too.
What an earlier release rejected is likewise final only at that bank.

No rule cures that without reading other banks' old ids, unless it stops payments that work today. Take a transaction T with the id X and an agent A that names no bank, and two pasts.

1. In one, B01 paid T under 2.0.0. Then A moved to B04, and every directory was rewritten.
2. In the other, A was always at B04, and T is new. B01 paid the same amount between the same accounts at that moment, for another message.

The genesis, the roster, all balances, all directories and all that B04 has stored are equal in both, but for hashes over B01's operation. B01 cannot name A either, since it stored only a salted hash of
the message. T need have no date, and `CreDtTm` may be new in a resend. B04 must hold T back in the first past, and in the second it must pay as 2.0.0 did. The only thing that tells them apart is
whether B01 has used X, which is in B01's index and in the old blocks. These cures are known:

| Cure | Its cost |
|---|---|
| Every gateway reads and indexes all banks' old ids | A pass over the whole history before the first payment, and 16 bytes an id: by arithmetic 28 GB for each day at 20,000 a second. Lost blocks stop it for good |
| The nodes certify such an index, or each bank publishes its own | The same bytes at every node, a version of the rules, and proofs of absence |
| The bank asks each other bank whether it used the id before its upgrade, or only those whose published filter has it | A channel between banks, which shows them the id. Each such payment then needs their gateways up, unless a filter of about 2.4 bytes an id spares it that |
| Hold back every agent that does not name its bank | Every program that relies on the directory stops, on every upgraded ledger and for ever |

So it is a cost and no impossibility, and none of these was built. An operator can look for an id by `export transfers`, at a node that has kept those blocks.

Three narrower cases are the same two pasts, as the new bank sees them:

- The agent moved before the upgrade, only the former bank kept the row, and that bank has yet to mark. Until it does, its row is on its own disk alone. Holding T back means
  holding back every agent that the new bank has always had, for as long as any one bank is suspended or runs no gateway.
- An operator has waived the former bank, which is that operator's word that the second past is the true one.
- The former bank rejected T under an earlier release, and the row is lost. Read "rejected" for "paid" above. Where the row was kept, its mark stops the new bank as it does after a payment.

In the first and the last, the release that the ledger ran before would have paid as well.

**Test.** `OneBankPerMessageTest`, `UpgradedDebtorsTest`, `LateBanksTest`, `AgentMarksTest`, `MovedDebtorsTest`, `AgentTest`, `HeldIdsTest` and `IsoApiTest`.

## Cost

- An agent that moves must add its new bank's name to its messages, for good.
- An agent's first payment waits for three more certificates and some confirmed reads. It adds one account, and up to six declined
  transfers for each other bank. Each later request looks one id up for each agent. A founder's name costs nothing.
- Every spelling is an agent, so a sender that varies an unlisted member id beside a BIC that is no founder's uses up its bank's accounts.
- An upgrade adds up to two operations for each agent's row, one for each other bank, one for each bank that has joined, and two more, at each bank. A branch that is at another bank than
  its head office must then name its bank.
- A lying bank [can hold back](bugs/false-marks.md) an agent that is not yet claimed.

## Failed

`submit` first asked every bank of its folder, and paid at the new one if none had the transaction. That gave four more
bugs, since a read cannot show that an id will stay unused, and did nothing for the new bank's own gateway.

Then every process kept each agent's banks in `directory-history.csv`. That gave
[four](bugs/upgrade-leaves-paid-message-to-former-bank.md) [more](bugs/bank-that-joins-pays-again.md)
[bugs](bugs/old-roster-pays-again.md) [still](bugs/deleted-history-row-comes-back.md), and did nothing for a bank that
lacked the file. Its answer depended on the roster, and on a file that could be lost, split or edited.

## Not chosen

Paying only for agents that name a founder needs no register, but stops every debtor that the directory maps. A register
as a new kind of operation needs a version of the rules, which a ledger may never switch to. Going by the message's
date fails, since a resend may have a new `CreDtTm` and a settlement date is optional.
