import { z } from "zod";
import type { Receipt } from "../proof/receipt.js";
import { unsignedOf } from "../wire/json.js";

const position = z.object({ height: unsignedOf(63n), index: unsignedOf(31n) });

export type Position = z.output<typeof position>;

export const holdSchema = z.object({
  state: z.enum(["open", "posted", "voided", "expired"]),
  expires_ms: unsignedOf(63n),
  placed: position,
  ended: position.optional(),
  as_of: unsignedOf(63n),
});

export type HoldState = z.output<typeof holdSchema>["state"];

/** Whether `decision` proves that the hold which `placing` placed was posted, or was voided. */
export function decides(decision: Receipt, placing: Receipt, state: "posted" | "voided"): boolean {
  if (placing.kind !== "hold" || (decision.kind !== "post_hold" && decision.kind !== "void_hold")) return false;
  const sameTerms = decision.from === placing.from && decision.to === placing.to && decision.amount === placing.amount;
  const isRightKind = (decision.kind === "post_hold") === (state === "posted");
  return decision.status === "applied" && decision.hold === placing.id && sameTerms && isRightKind;
}
