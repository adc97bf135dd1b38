import type { Genesis } from "../ledger/genesis.js";

/** The highest certified height that has been seen of a ledger, at any bank and any gateway. */
export interface Floor {
  height: bigint;
  /** The highest that any gateway has named without a proof. */
  told: bigint;
}

const floors = new Map<string, Floor>();

/** The one floor that this program's clients of the ledger share. */
export function floorOf(genesis: Genesis): Floor {
  const ledger = genesis.hash.toString("hex");
  const floor = floors.get(ledger) ?? { height: 0n, told: 0n };
  floors.set(ledger, floor);
  return floor;
}
