import type { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import type { Account, Spelling } from "./spelling.js";

/** By their codes in docs/formats/operations.md. */
const KINDS = [
  ...(["transfer", "cancel", "open", "freeze", "unfreeze", "close", "hold", "post_hold", "void_hold"] as const),
  ...(["approve_issue", "approve_redeem", "issue", "redeem", "close_day"] as const),
];

const [KIND_BITS, LINKED, DEADLINE, REFERENCE] = [0x1f, 0x20, 0x40, 0x80];

/** The code of a transfer that the ledger checks for copies, and the codes of what counts as one. */
const CHECKED_TRANSFER = 16;
const MATCHES = ["half", "equal"] as const;

type CopyCheck = { seen: bigint; branch: string; match: (typeof MATCHES)[number] };

type Payment = { from: string; to: string; amount: string };

/** An operation, with the names and spellings of the HTTP API. */
export type Operation = { id: string } & (
  | ({ kind: "transfer"; deadline_ms?: bigint; linked?: true; reference?: string } & Payment & Partial<CopyCheck>)
  | { kind: "cancel"; reference?: string }
  | { kind: "open" | "freeze" | "unfreeze" | "close"; account: string }
  | ({ kind: "hold"; expires_ms: bigint; reference?: string } & Payment)
  | ({ kind: "post_hold" | "void_hold"; hold: string; reference?: string } & Payment)
  | {
      kind: "approve_issue" | "approve_redeem" | "issue" | "redeem";
      account: string;
      amount: string;
      reference: string;
      /** With `signature`, in an approval that a treasury key signed. */
      expires_ms?: bigint;
      signature?: string;
    }
  | { kind: "close_day"; day: bigint }
);

export const readAccount = (r: Reader): Account => ({ bank: r.u16(), number: r.u48() });

/** `bank` signed the batch, and so owns the operation's own account. */
export function readOperation(r: Reader, bank: number, spelling: Spelling): Operation {
  const head = r.u8();
  const isChecked = (head & KIND_BITS) === CHECKED_TRANSFER;
  const kind = isChecked ? "transfer" : KINDS[head & KIND_BITS];
  check(kind, "unknown kind of operation");
  const id = readId(r);
  const own = () => spelling.account({ bank, number: r.u48() });
  const other = () => spelling.account(readAccount(r));
  const amount = () => spelling.amount(r.i64());
  const reference = () => r.take(r.u8()).toString("hex");
  const anyReference = () => (head & REFERENCE ? { reference: reference() } : {});
  switch (kind) {
    case "transfer": {
      const payment = { kind, id, from: own(), to: other(), amount: amount(), ...(isChecked ? readCheck(r) : {}) };
      const deadline = head & DEADLINE ? { deadline_ms: r.u64() } : {};
      return { ...payment, ...deadline, ...(head & LINKED ? { linked: true } : {}), ...anyReference() };
    }
    case "cancel":
      return { kind, id, ...anyReference() };
    case "open":
    case "freeze":
    case "unfreeze":
    case "close":
      return { kind, id, account: own() };
    case "hold":
      return { kind, id, from: own(), to: other(), amount: amount(), expires_ms: r.u64(), ...anyReference() };
    case "post_hold":
    case "void_hold":
      return { kind, id, to: own(), from: other(), amount: amount(), hold: readId(r), ...anyReference() };
    case "approve_issue":
    case "approve_redeem": {
      const terms = { kind, id, account: other(), amount: amount() };
      const consent = head & DEADLINE ? { expires_ms: r.u64(), signature: r.signature().toString("hex") } : {};
      return { ...terms, ...consent, reference: reference() };
    }
    case "issue":
    case "redeem":
      return { kind, id, account: own(), amount: amount(), reference: reference() };
    case "close_day":
      return { kind, id, day: r.i64() };
  }
}

function readCheck(r: Reader): CopyCheck {
  const [seen, branch, match] = [r.u64(), r.take(8).toString("hex"), MATCHES[r.u8()]];
  check(match, "unknown kind of match");
  return { seen, branch, match };
}

const readId = (r: Reader): string => [4, 2, 2, 2, 6].map((length) => r.take(length).toString("hex")).join("-");
