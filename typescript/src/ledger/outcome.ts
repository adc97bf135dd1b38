import { check } from "../wire/unproven.js";

/** By their codes in docs/formats/operations.md. */
const OUTCOMES = [
  "applied",
  "cancelled",
  "insufficient_funds",
  "unknown_payer",
  "unknown_payee",
  "invalid_amount",
  "overflow",
  "payer_frozen",
  "payee_frozen",
  "payer_closed",
  "payee_closed",
  "deadline_passed",
  "linked_declined",
  "unknown_account",
  "account_exists",
  "account_closed",
  "balance_not_zero",
  "quota_exceeded",
  "hold_exists",
  "unknown_hold",
  "not_approved",
  "reference_used",
  "wrong_day",
  "not_signed",
  "own_account",
  "expiry_too_far",
  "payee_bank_suspended",
  "not_a_governor",
  "day_is_scheduled",
  "payer_bank_suspended",
  "already_credited",
  "acceptance_too_old",
] as const;

export type Outcome =
  | { status: "applied" | "cancelled" }
  | { status: "declined"; reason: Exclude<(typeof OUTCOMES)[number], "applied" | "cancelled"> };

export function outcomeOf(code: number): Outcome {
  const name = OUTCOMES[code];
  check(name, `unknown outcome ${code}`);
  return name === "applied" || name === "cancelled" ? { status: name } : { status: "declined", reason: name };
}
