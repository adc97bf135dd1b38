# After a change of the directory a pacs.008 was paid again, or shown with the wrong payee

**Found by** a model-run test of the clients.

**How it showed.** When a debtor moved to another bank, the bank that had paid answered a resend with 403, and `submit`
paid it again at the new bank. When a creditor moved, `submit` showed the new account as paid.

**Cause.** Ids belong to banks, and both the paying bank and the printed accounts came from today's directory.

**Fix.** A gateway looks a foreign debtor's id up before it answers 403. It returns the stored accounts where they
differ. `submit` first asks each bank of its folder about every transaction whose agent the genesis does not fix, and
leaves it to the bank that has it. It sends nothing while one is silent. That answer had come from the gateway's index
alone, which lags at a spare, so it is now given only once the index covers a confirmed head.

**Test.** `HeldIdsTest` and `IsoApiTest`.

**Cost.** For such agents, one pass over the file for each bank of the folder. A folder of one bank asks only about
other banks' rows.

**Still open.** A settled message that is taken to the new bank's own gateway is paid again, since that bank may not
read the old one's ids. We first argued that only a ledger-wide index of ids could stop that. An independent check
showed otherwise: the directory could record the former bank, and older messages could be held as `PDNG`.
