import { checkSeals, quorumOf, readCommit, readSeal } from "../ledger/committee.js";
import { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { signedBytes } from "../wire/crypto.js";
import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";

const GRADES = ["locked", "voted"] as const;

/** A member's OUTCOME statement. */
export const readEarlyOutcome = (r: Reader) =>
  r.encoded(() => {
    const grade = GRADES[r.u8()];
    check(grade, "unknown grade of an OUTCOME");
    const outcome = { grade, view: r.u64(), lineage: r.hash(), commit: readCommit(r) };
    check(!outcome.commit.next, "an OUTCOME does not end an epoch");
    return outcome;
  });

export interface EarlyCertificate {
  grade: (typeof GRADES)[number];
  epoch: bigint;
  view: bigint;
  height: bigint;
  /** The COMMIT that the block will get, encoded as in a receipt's `certificate.commit`. */
  commit: string;
}

/** Checks an encoded early certificate, given the handovers from the genesis to its epoch. */
export function verifyEarlyCertificate(
  encoded: Buffer,
  handovers: readonly Buffer[],
  genesis: Genesis,
): EarlyCertificate {
  const { grade, view, commit } = checkEarly(encoded, genesis, new Epochs(genesis, handovers));
  return { grade, epoch: commit.epoch, view, height: commit.height, commit: commit.encoded.toString("hex") };
}

export const readEarlyCertificate = (r: Reader) => [readEarlyOutcome(r), r.list(readSeal)] as const;

export function checkEarly(encoded: Buffer, genesis: Genesis, epochs: Epochs) {
  const [outcome, seals] = Reader.whole(encoded, readEarlyCertificate);
  const { grade, commit } = outcome;
  const committee = epochs.committeeBeforeEnd(commit);
  const needed = Math.max(quorumOf(committee), grade === "voted" ? committee.members.length - 1 : 0);
  checkSeals(seals, signedBytes("outcome/1", genesis.hash, outcome.encoded), committee, needed);
  epochs.checkUndisputed(commit.height, commit);
  return outcome;
}
