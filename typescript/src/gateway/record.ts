import { z } from "zod";

const text = z.string().optional();

const rowSchema = z.object({
  direction: z.enum(["sent", "received"]),
  counterparty: text,
  id: z.string(),
  ref: z.string(),
  amount: text,
  status: z.enum(["ACSC", "RJCT", "PDNG"]),
  code: text,
  reason: text,
  next: z.enum([
    "debit",
    "release",
    "resend",
    "credit",
    "credit_account",
    "await_message",
    "forget",
    "wait",
    "investigate",
  ]),
  time: z.string(),
  height: z.bigint().optional(),
  index: z.bigint().optional(),
  account: text,
  counterparty_account: text,
  has_text: z.boolean(),
  type: text,
  message_id: text,
  other_message_ids: z.array(z.string()).optional(),
  instruction_id: text,
  end_to_end_id: text,
  transaction_id: text,
  uetr: text,
  return_id: text,
  original_id: text,
  settlement_date: text,
  debtor_account: text,
  creditor_account: text,
  salt: text,
  xml: text,
});

export const foundSchema = z.object({ payments: z.array(rowSchema), next_page: text, complete: z.boolean() });

export const outcomePageSchema = z.object({
  void_from_height: z.bigint().optional(),
  outcomes: z.array(rowSchema),
  cursor: z.string(),
});

/** One payment in the bank's record, on the gateway's word. Its `direction` and `ref` name it. */
export type PaymentRow = z.output<typeof rowSchema>;

/** With `void_from_height`, what was told from that height on is void, unless it is told again. */
export type OutcomePage = z.output<typeof outcomePageSchema>;

/** A row must fit all that is given. */
export interface PaymentFilters {
  /** Any identifier, such as a UETR or an EndToEndId. */
  id?: string;
  iban?: string;
  account?: string;
  amount?: string;
  counterparty?: string;
  direction?: "sent" | "received";
  status?: "ACSC" | "RJCT" | "PDNG" | "queued";
  code?: string;
  type?: "pacs.008" | "pacs.009" | "pacs.004";
  /** In UTC, such as `2027-01-31`. */
  date?: string;
  from?: string;
  until?: string;
  /** The rows that are fetched at once. */
  limit?: number;
  xml?: boolean;
}
