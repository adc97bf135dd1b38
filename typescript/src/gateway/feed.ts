import { z } from "zod";
import { shaped } from "../wire/json.js";
import type { FeedPosition, Query, Reply } from "./http.js";

/** `time_ms` is ledger time, and is missing before version 3 of the rules. */
const place = { height: z.bigint(), index: z.bigint(), time_ms: z.bigint().optional() };

const entrySchema = z.discriminatedUnion("event", [
  z.object({ ...place, event: z.literal("day_closed"), day: z.bigint() }),
  z.object({
    ...place,
    event: z.enum(["transfer", "hold_placed", "hold_posted", "hold_voided", "hold_expired", "issue", "redeem"]),
    id: z.string(),
    side: z.enum(["payer", "payee"]),
    account: z.string(),
    counterparty: z.string(),
    amount: z.string(),
    change: z.string(),
    balance: z.string(),
    expires_ms: z.bigint().optional(),
    reference: z.string().optional(),
  }),
]);

const pageSchema = z.object({ entries: z.array(entrySchema), next_height: z.bigint(), restarts: z.bigint() });

export type FeedEntry = z.output<typeof entrySchema>;

/** Every entry from the position that was asked for up to `next`. */
export interface FeedPage {
  entries: FeedEntry[];
  next: FeedPosition;
}

export const FEED_START: FeedPosition = { height: 1n, restarts: 0n };

export const queryFrom = ({ height, restarts }: FeedPosition): Query => ({
  from_height: `${height}`,
  restarts: `${restarts}`,
});

export function feedPage(json: unknown): FeedPage {
  const { entries, next_height, restarts } = shaped(pageSchema, json);
  return { entries, next: { height: next_height, restarts } };
}

/** A statement or a report within the day. */
export interface Report {
  /** CSV or XML. */
  text: string;
  /** Where the one after it begins. */
  next: FeedPosition;
}

export function reportIn({ text, headers }: Reply): Report {
  const last = shaped(z.string().regex(/^\d+$/), headers.get("meridian-last-height"));
  return { text, next: { height: BigInt(last) + 1n, restarts: BigInt(headers.get("meridian-restarts") ?? 0) } };
}
