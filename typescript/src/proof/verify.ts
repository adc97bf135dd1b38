import { z } from "zod";
import { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { hex, hexOf, parseJson, shaped } from "../wire/json.js";
import { type Balance, verifyBalance } from "./balance.js";
import { epochsOf } from "./file.js";
import { type Misbehaviour, verifyMisbehaviour } from "./misbehaviour.js";
import { type Receipt, verifyReceipt } from "./receipt.js";

const formatSchema = z.object({
  format: z.enum([
    "meridian-receipt/1",
    "meridian-balance/1",
    "meridian-balance/2",
    "meridian-misbehaviour/1",
    "meridian-misbehaviour/2",
  ]),
});

const epochsSchema = z.strictObject({
  format: z.literal("meridian-epochs/1"),
  ledger: hexOf(32),
  handovers: z.array(hex),
  as_of: z.bigint().optional(),
});

/** Checks files with no network, and remembers their handovers, so that later files may leave those out. */
export class Verifier {
  readonly #genesis: Genesis;
  readonly #epochs: Epochs;

  constructor(genesis: Genesis) {
    this.#genesis = genesis;
    this.#epochs = new Epochs(genesis);
  }

  /** The newest epoch whose committee it has checked: what a gateway takes as `known_epoch`. */
  get epoch(): bigint {
    return this.#epochs.epoch;
  }

  /** Checks the text of a file of epochs. */
  follow(text: string): void {
    epochsOf(shaped(epochsSchema, parseJson(text)), this.#genesis, this.#epochs);
  }

  /** Returns what a file's text proves, or throws `Unproven`. */
  verify(text: string): Receipt | Balance | Misbehaviour {
    const json = parseJson(text);
    switch (shaped(formatSchema, json).format) {
      case "meridian-receipt/1":
        return verifyReceipt(json, this.#genesis, this.#epochs);
      case "meridian-balance/1":
      case "meridian-balance/2":
        return verifyBalance(json, this.#genesis, this.#epochs);
      case "meridian-misbehaviour/1":
      case "meridian-misbehaviour/2":
        return verifyMisbehaviour(json, this.#genesis);
    }
  }
}

/** Checks a self-contained file's text with no network, and returns what it proves or throws `Unproven`. */
export function verify(text: string, genesis: Genesis): Receipt | Balance | Misbehaviour {
  return new Verifier(genesis).verify(text);
}
