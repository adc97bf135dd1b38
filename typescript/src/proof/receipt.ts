import type { Commit } from "../ledger/committee.js";
import type { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { type Operation, readOperation } from "../ledger/operation.js";
import { type Outcome, outcomeOf } from "../ledger/outcome.js";
import { Spelling } from "../ledger/spelling.js";
import { readStamp } from "../ledger/state.js";
import { hashUnder } from "../wire/crypto.js";
import { shaped } from "../wire/json.js";
import { isInTree, leaf, readPath, readRoot } from "../wire/merkle.js";
import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { bankNamesSchema, type Certified, certifiedAt, checkClaims, openCertified } from "./file.js";

/** An operation of `bank`, and how it ended. */
export type Receipt = {
  format: "meridian-receipt/1";
  bank: string;
  index: bigint;
  rules_version?: bigint;
} & Certified &
  Operation &
  Outcome;

const OUTCOMES_PER_GROUP = 48n;
const VERDICT_APPLIED = 0;

const readBatch = (r: Reader) => ({
  bank: r.u16(),
  key: r.key(),
  sequence: r.u64(),
  predecessor: r.hash(),
  operations: readRoot(r),
  signature: r.signature(),
});

const readBatchResult = (r: Reader) => ({
  bank: r.u16(),
  height: r.u64(),
  firstIndex: BigInt(r.u32()),
  batch: r.hash(),
  verdict: r.u8(),
  sequence: r.u64(),
  outcomes: r.hash(),
  previous: r.hash(),
});

const readOperationProof = (r: Reader) => ({
  operation: r.bytes(),
  operationPath: readPath(r),
  batch: r.encoded(readBatch),
  group: r.bytes(),
  groupPath: readPath(r),
  result: r.encoded(readBatchResult),
  resultPath: readPath(r),
  summary: r.encoded(readResultsSummary),
});

/** A bit of the number of banks. */
const STAMP_FOLLOWS = 1n << 30n;

function readResultsSummary(r: Reader) {
  const [batches, feeds, marked] = [readRoot(r), readRoot(r), readRoot(r)];
  const bankNames = { ...marked, size: marked.size & ~STAMP_FOLLOWS };
  return { batches, feeds, bankNames, stamp: marked.size & STAMP_FOLLOWS ? readStamp(r) : undefined };
}

type OperationProof = ReturnType<typeof readOperationProof>;

export function verifyReceipt(json: unknown, genesis: Genesis, epochs: Epochs): Receipt {
  const { commit, proof: encoded, claims } = openCertified(json, genesis, epochs);
  const proof = Reader.whole(encoded, readOperationProof);
  checkOrdered(proof, commit);
  const spelling = new Spelling(genesis, proof.summary.bankNames, shaped(bankNamesSchema, claims.banks));
  const receipt: Receipt = {
    format: "meridian-receipt/1",
    bank: spelling.bank(proof.batch.bank),
    ...Reader.whole(proof.operation, (r) => readOperation(r, proof.batch.bank, spelling)),
    ...provenOutcome(proof),
    ...(proof.summary.stamp ? { rules_version: proof.summary.stamp.version } : {}),
    index: proof.result.firstIndex + proof.operationPath.index,
    ...certifiedAt(commit, genesis),
  };
  const { as_of: asOf = commit.height, ...checked } = claims;
  check(typeof asOf === "bigint" && asOf >= commit.height, "as_of is below the receipt's height");
  checkClaims(checked, { ...receipt, ...spelling.banksField() });
  return receipt;
}

function checkOrdered(proof: OperationProof, commit: Commit): void {
  const { operation, operationPath, batch, result, resultPath, summary } = proof;
  check(isInTree(leaf(operation), operationPath, batch.operations), "the operation is not in the batch");
  check(hashUnder("batch/1", batch.encoded).equals(result.batch), "the result is another batch's");
  check(result.verdict === VERDICT_APPLIED, "the batch was skipped");
  check(isInTree(leaf(result.encoded), resultPath, summary.batches), "the result is not in the block");
  check(hashUnder("results/1", summary.encoded).equals(commit.resultsRoot), "the results are not the commit's");
  check(result.height === commit.height, "the result is of another height");
}

function provenOutcome({ operationPath: { index }, batch, group, groupPath, result }: OperationProof): Outcome {
  const groups = {
    size: (batch.operations.size + OUTCOMES_PER_GROUP - 1n) / OUTCOMES_PER_GROUP,
    hash: result.outcomes,
  };
  const code = group[Number(index % OUTCOMES_PER_GROUP)];
  const isOwnGroup = groupPath.index === index / OUTCOMES_PER_GROUP && isInTree(leaf(group), groupPath, groups);
  check(isOwnGroup && code !== undefined, "the outcome is not the operation's");
  return outcomeOf(code);
}
