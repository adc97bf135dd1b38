import { isValidSignature, signedBytes } from "../wire/crypto.js";
import type { Encoded, Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";

export interface Member {
  readonly node: string;
  readonly bankIndex: number;
  readonly bank: string;
  readonly key: Buffer;
}

export interface Committee {
  readonly epoch: bigint;
  readonly firstHeight: bigint;
  readonly members: readonly Member[];
}

export type Commit = Encoded<{
  readonly epoch: bigint;
  readonly height: bigint;
  readonly timeMs: bigint;
  readonly block: Buffer;
  readonly resultsRoot: Buffer;
  readonly stateRoot: Buffer;
  readonly historyRoot: Buffer;
  readonly next: Committee | undefined;
}>;

export interface Seal {
  readonly seat: number;
  readonly signature: Buffer;
}

export interface Certificate {
  readonly commit: Commit;
  readonly seals: readonly Seal[];
}

export const readCommittee = (r: Reader): Committee => ({
  epoch: r.u64(),
  firstHeight: r.u64(),
  members: r.list(() => ({ node: r.text(), bankIndex: r.u16(), bank: r.text(), key: r.key() })),
});

export const readCommit = (r: Reader): Commit =>
  r.encoded(() => ({
    epoch: r.u64(),
    height: r.u64(),
    timeMs: r.u64(),
    block: r.hash(),
    resultsRoot: r.hash(),
    stateRoot: r.hash(),
    historyRoot: r.hash(),
    next: r.optional(readCommittee),
  }));

export const readSeal = (r: Reader): Seal => ({ seat: r.u8(), signature: r.signature() });

export const readCertificate = (r: Reader): Certificate => ({ commit: readCommit(r), seals: r.list(readSeal) });

/** The member whose valid signature the seal is. */
export function signerOf(seal: Seal, message: Buffer, committee: Committee): Member {
  const member = committee.members[seal.seat];
  check(member, `epoch ${committee.epoch} has no seat ${seal.seat}`);
  check(isValidSignature(member.key, message, seal.signature), `the signature of seat ${seal.seat} is not valid`);
  return member;
}

export const quorumOf = (committee: Committee): number => Math.floor((2 * committee.members.length) / 3) + 1;

export function checkQuorum({ commit, seals }: Certificate, committee: Committee, ledger: Buffer): void {
  checkSeals(seals, signedBytes("commit/1", ledger, commit.encoded), committee, quorumOf(committee));
}

export function checkSeals(seals: readonly Seal[], message: Buffer, committee: Committee, quorum: number): void {
  check(new Set(seals.map(({ seat }) => seat)).size === seals.length, "a seat signs twice");
  check(seals.length >= quorum, `${seals.length} signatures are fewer than the quorum of ${quorum}`);
  for (const seal of seals) signerOf(seal, message, committee);
}
