import { isDeepStrictEqual } from "node:util";
import { z } from "zod";
import { type Commit, readCommit } from "../ledger/committee.js";
import { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { hex, hexOf, shaped, unsignedOf } from "../wire/json.js";
import { isInTree, leaf, readHashes } from "../wire/merkle.js";
import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { checkEarly, readEarlyCertificate } from "./early.js";

/** The fields that every kind of file has besides its claims. */
export const fileSchema = z.looseObject({ ledger: hexOf(32), proof: hex, handovers: z.array(hex) });

const certifiedSchema = fileSchema.extend({
  earlier: hex.optional(),
  certificate: z.strictObject({
    epoch: z.bigint(),
    height: z.bigint(),
    commit: hex,
    signatures: z.array(z.strictObject({ seat: unsignedOf(8n).transform(Number), signature: hexOf(64) })),
  }),
});

const earlySchema = fileSchema.extend({ early_certificate: hex });

export const isEarly = (json: unknown) => "early_certificate" in shaped(z.looseObject({}), json);

export const bankNamesSchema = z.array(z.string()).optional();

export function epochsOf(
  file: { ledger: Buffer; handovers: Buffer[] },
  genesis: Genesis,
  epochs = new Epochs(genesis),
): Epochs {
  check(file.ledger.equals(genesis.hash), "the file is of another ledger");
  epochs.follow(file.handovers);
  return epochs;
}

/** Splits a receipt or a balance proof into the commit that it certifies, and the proof and claims still to check. */
export function openCertified(json: unknown, genesis: Genesis, epochs: Epochs) {
  const { ledger, handovers, certificate, earlier, proof, ...claims } = shaped(certifiedSchema, json);
  const certified = Reader.whole(certificate.commit, readCommit);
  const isLabelled = certificate.epoch === certified.epoch && certificate.height === certified.height;
  check(isLabelled, "the certificate's epoch or height is not its commit's");
  epochsOf({ ledger, handovers }, genesis, epochs).checkCertificate({
    commit: certified,
    seals: certificate.signatures,
  });
  const commit = earlier ? Reader.whole(earlier, (r) => readEarlier(r, certified)) : certified;
  epochs.checkUndisputed(commit.height, certified);
  return { commit, proof, claims };
}

/** The same for a balance proof, which may rest on an early certificate. */
export function openBalance(json: unknown, genesis: Genesis, epochs: Epochs) {
  if (!isEarly(json)) return openCertified(json, genesis, epochs);
  const { ledger, handovers, early_certificate, proof, ...claims } = shaped(earlySchema, json);
  const { commit } = checkEarly(early_certificate, genesis, epochsOf({ ledger, handovers }, genesis, epochs));
  return { commit, proof, claims };
}

/** A restart ends at most two epochs, and stands in for the signatures of either's last height. */
const ENDS_OF_A_RESTART = 2n;

/** A checked receipt or balance proof, with every handover that a verifier needs who has only the genesis. */
export function selfContained(json: unknown, epochs: Epochs): object {
  const handovers = epochs.handoversTo(lastEpochNeeded(json));
  return { ...shaped(z.looseObject({}), json), handovers: handovers.map((handover) => handover.toString("hex")) };
}

function lastEpochNeeded(json: unknown): bigint {
  if (isEarly(json))
    return Reader.whole(shaped(earlySchema, json).early_certificate, readEarlyCertificate)[0].commit.epoch;
  const { epoch, signatures } = shaped(certifiedSchema, json).certificate;
  return signatures.length === 0 ? epoch + ENDS_OF_A_RESTART : epoch;
}

export function isInHistory(leafHash: Buffer, height: bigint, siblings: Buffer[], later: Commit): boolean {
  return isInTree(leafHash, { index: height, siblings }, { size: later.height, hash: later.historyRoot });
}

export function readEarlier(r: Reader, later: Commit): Commit {
  const commit = readCommit(r);
  check(isInHistory(leaf(commit.encoded), commit.height, readHashes(r), later), "the commit is not in the history");
  return commit;
}

/** What a receipt and a balance proof both say of their commit. */
export interface Certified {
  currency: string;
  height: bigint;
  time: string;
}

export function certifiedAt(commit: Commit, genesis: Genesis): Certified {
  const time = new Date(Number(commit.timeMs)).toISOString().replace(".000Z", "Z");
  return { currency: genesis.currency, height: commit.height, time };
}

/** Refuses a claim that differs from the proof, is missing or is unknown. */
export function checkClaims(claimed: Record<string, unknown>, proven: Record<string, unknown>): void {
  for (const field of Object.keys({ ...proven, ...claimed })) {
    check(
      isDeepStrictEqual(claimed[field], proven[field]),
      `the proof does not show ${JSON.stringify(field)} as claimed`,
    );
  }
}
