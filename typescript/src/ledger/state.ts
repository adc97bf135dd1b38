import { hashUnder } from "../wire/crypto.js";
import { readRoot } from "../wire/merkle.js";
import type { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import type { Commit } from "./committee.js";

export type StateSummary = ReturnType<typeof readStateSummary>;

export const readStateSummary = (r: Reader) =>
  r.encoded(() => ({
    accounts: readRoot(r),
    held: readRoot(r),
    holds: readRoot(r),
    approvals: readRoot(r),
    settlements: readRoot(r),
    banks: readRoot(r),
    bankNames: readRoot(r),
    membership: r.hash(),
    supply: r.u64(),
    day: r.u64(),
    operationsExecuted: r.u64(),
    window: r.i64() < 0n ? readWindow(r) : undefined,
  }));

/** From version 5 of the rules. */
export const readStamp = (r: Reader) => ({ version: BigInt(r.u16()), branch: r.take(8) });

/** It follows if the top bit of the number of batches is set. */
const readWindow = (r: Reader) => ({ stamp: readStamp(r), credits: readRoot(r), floor: r.u64(), clock: r.u64() });

export function checkState(summary: StateSummary, commit: Commit): void {
  check(hashUnder("state/1", summary.encoded).equals(commit.stateRoot), "the state is not the commit's");
}
