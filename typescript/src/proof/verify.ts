import { z } from "zod";
import type { Genesis } from "../ledger/genesis.js";
import { parseJson, shaped } from "../wire/json.js";
import { type Balance, verifyBalance } from "./balance.js";
import { type Misbehaviour, verifyMisbehaviour } from "./misbehaviour.js";
import { type Receipt, verifyReceipt } from "./receipt.js";

const formatSchema = z.object({
  format: z.enum(["meridian-receipt/1", "meridian-balance/1", "meridian-misbehaviour/1", "meridian-misbehaviour/2"]),
});

/** Checks a file's text with no network, and returns what it proves or throws `Unproven`. */
export function verify(text: string, genesis: Genesis): Receipt | Balance | Misbehaviour {
  const json = parseJson(text);
  switch (shaped(formatSchema, json).format) {
    case "meridian-receipt/1":
      return verifyReceipt(json, genesis);
    case "meridian-balance/1":
      return verifyBalance(json, genesis);
    case "meridian-misbehaviour/1":
    case "meridian-misbehaviour/2":
      return verifyMisbehaviour(json, genesis);
  }
}
