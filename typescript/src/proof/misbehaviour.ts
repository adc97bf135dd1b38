import { signerOf } from "../ledger/committee.js";
import type { Genesis } from "../ledger/genesis.js";
import { signedBytes } from "../wire/crypto.js";
import { shaped } from "../wire/json.js";
import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { checkClaims, epochsOf, fileSchema } from "./file.js";
import { type Offence, offenceOf, readAccusation } from "./offence.js";

export type Misbehaviour = {
  format: `meridian-misbehaviour/${1 | 2}`;
  bank: string;
  culprit: string;
  offence: Offence;
  epoch: bigint;
};

/** The file's `summary` is prose, which is neither checked nor returned. */
export function verifyMisbehaviour(json: unknown, genesis: Genesis): Misbehaviour {
  const { ledger, handovers, proof, summary: _prose, ...claims } = shaped(fileSchema, json);
  const accusation = Reader.whole(proof, readAccusation);
  const { first, second } = accusation;
  const offence = offenceOf(accusation);
  check(offence && first.seal.seat === second.seal.seat, "the two statements are no offence");
  const committee = epochsOf({ ledger, handovers }, genesis).committeeOf(first.epoch);
  const signer = ({ seal, type, version, encoded }: typeof first) =>
    signerOf(seal, signedBytes(`${type}/${version}`, ledger, encoded), committee);
  signer(second);
  const { bank, node: culprit } = signer(first);
  const isNew = [first, second].some(({ type, version }) => version > 1 || type === "outcome");
  const format = isNew ? "meridian-misbehaviour/2" : "meridian-misbehaviour/1";
  const misbehaviour = { format, bank, culprit, offence, epoch: first.epoch } as const;
  checkClaims(claims, misbehaviour);
  return misbehaviour;
}
