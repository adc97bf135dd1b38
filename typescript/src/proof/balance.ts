import type { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { readAccount } from "../ledger/operation.js";
import { type Account, Spelling } from "../ledger/spelling.js";
import { checkState, readStateSummary } from "../ledger/state.js";
import { shaped } from "../wire/json.js";
import { isInRecordTree, type Root, readPath } from "../wire/merkle.js";
import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { bankNamesSchema, type Certified, certifiedAt, checkClaims, isEarly, openBalance } from "./file.js";

type Standing = { status: "absent" } | { status: "open" | "frozen" | "closed"; balance: string; held: string };

/** An account after the whole block at `height`. Version 2 rests on an early certificate. */
export type Balance = {
  format: "meridian-balance/1" | "meridian-balance/2";
  account: string;
  supply: string;
  day: bigint;
} & Certified &
  Standing;

const ACCOUNTS_PER_LEAF = 16;
const [FROZEN, CLOSED, HAS_HOLDS] = [1, 2, 4];

const readLeaf = (r: Reader) => ({
  first: readAccount(r),
  count: r.u16(),
  lastNumber: r.u48(),
  slots: Array.from({ length: ACCOUNTS_PER_LEAF }, () => ({ flags: r.u16(), number: r.u48(), amount: r.u64() })),
});

const readLeafProof = (r: Reader) => ({ leaf: r.encoded(readLeaf), path: readPath(r) });

const readAccountProof = (r: Reader) => ({
  account: readAccount(r),
  inAccounts: r.optional(readLeafProof),
  inHeld: r.optional(readLeafProof),
  summary: readStateSummary(r),
});

export function verifyBalance(json: unknown, genesis: Genesis, epochs: Epochs): Balance {
  const { commit, proof: encoded, claims } = openBalance(json, genesis, epochs);
  const proof = Reader.whole(encoded, readAccountProof);
  checkState(proof.summary, commit);
  const spelling = new Spelling(genesis, proof.summary.bankNames, shaped(bankNamesSchema, claims.banks));
  const balance: Balance = {
    format: isEarly(json) ? "meridian-balance/2" : "meridian-balance/1",
    account: spelling.account(proof.account),
    ...provenStanding(proof, spelling),
    supply: spelling.amount(proof.summary.supply),
    day: proof.summary.day,
    ...certifiedAt(commit, genesis),
  };
  checkClaims(claims, { ...balance, ...spelling.banksField() });
  return balance;
}

function provenStanding(proof: ReturnType<typeof readAccountProof>, spelling: Spelling): Standing {
  const { account, inAccounts, inHeld, summary } = proof;
  check(Boolean(inAccounts) === account.bank < summary.banks.size, "a leaf is needed exactly if the bank exists");
  const slot = inAccounts && provenSlot(account, inAccounts, summary.accounts);
  check(
    Boolean(inHeld) === Boolean(slot && slot.flags & HAS_HOLDS),
    "a held leaf is needed exactly if there are holds",
  );
  if (!slot) return { status: "absent" };
  const held = inHeld && provenSlot(account, inHeld, summary.held);
  const status = slot.flags & CLOSED ? "closed" : slot.flags & FROZEN ? "frozen" : "open";
  return { status, balance: spelling.amount(slot.amount), held: spelling.amount(held?.amount ?? 0n) };
}

/** A leaf lists every account in its range, so one that it leaves out does not exist. */
function provenSlot({ bank, number }: Account, { leaf, path }: ReturnType<typeof readLeafProof>, root: Root) {
  check(isInRecordTree(leaf.encoded, path, root), "the leaf is not in the state");
  const isInRange = bank === leaf.first.bank && number >= leaf.first.number && number <= leaf.lastNumber;
  check(isInRange, "the leaf does not answer for the account");
  return leaf.slots.slice(0, leaf.count).find((slot) => slot.number === number);
}
