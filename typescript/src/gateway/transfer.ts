import { isDeepStrictEqual } from "node:util";
import type { Receipt } from "../proof/receipt.js";

export interface Transfer {
  /** A UUID. Store it before you send, and send it again until the outcome is certified. */
  id: string;
  from: string;
  to: string;
  /** A decimal string, such as "1250.00". */
  amount: string;
  deadline_ms?: bigint;
  reference?: string;
  linked?: boolean;
}

/** Whether a receipt settles this transfer: it has the same terms, or it cancels the id. */
export function settles(receipt: Receipt, transfer: Transfer): boolean {
  if (receipt.kind === "cancel") return receipt.status === "cancelled";
  return receipt.kind === "transfer" && isDeepStrictEqual(terms(receipt), terms(transfer));
}

/** An account without zeros before its number. */
export const plainAccount = (account: string): string => account.replace(/-0+(\d+)$/, "-$1");

function terms({ from, to, amount, deadline_ms, reference, linked }: Transfer) {
  const accounts = [from, to].map(plainAccount);
  // As text, since a caller in plain JavaScript may well give a number.
  return [accounts, plainAmount(amount), deadline_ms?.toString(), reference?.toLowerCase() ?? "", linked ?? false];
}

/** One spelling for "5", "05" and "5.00". */
function plainAmount(amount: string): string {
  const [whole = "", fraction = ""] = amount.split(".");
  return `${whole.replace(/^0+/, "")}.${fraction.replace(/0+$/, "")}`;
}
