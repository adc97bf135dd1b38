import { type Commit, readCommit, readSeal } from "../ledger/committee.js";
import { leaf } from "../wire/merkle.js";
import type { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { isInHistory } from "./file.js";
import { type Fork, readDivergence, readFork, separates } from "./fork.js";

export type Offence =
  "two_blocks" | "two_branches" | "finalize_and_skip" | "two_results" | "past_the_end" | "two_histories";

const [PROPOSE, FINALIZE] = [0, 2];

const readVote = (r: Reader) =>
  r.encoded(() => {
    const version = r.version(2);
    const vote = { version, kind: r.u8(), epoch: r.u64(), view: r.u64(), height: r.u64(), block: r.hash() };
    check(vote.kind <= FINALIZE, `unknown kind of vote ${vote.kind}`);
    return { ...vote, lineage: version > 1 ? r.hash() : undefined };
  });

const readNullify = (r: Reader) =>
  r.encoded(() => {
    const nullify = { version: r.version(2), epoch: r.u64(), view: r.u64(), lockView: r.u64(), lockHeight: r.u64() };
    const readTip = () => ({ view: r.u64(), height: r.u64(), block: r.hash() });
    return { ...nullify, tip: nullify.version > 1 ? r.optional(readTip) : undefined };
  });

function readStatement(r: Reader) {
  const tag = r.u8();
  if (tag === 1) return { type: "vote", ...readVote(r) } as const;
  if (tag === 2) return { type: "nullify", ...readNullify(r) } as const;
  check(tag === 3, `unknown kind of statement ${tag}`);
  return { type: "commit", version: 1, ...readCommit(r) } as const;
}

const readSigned = (r: Reader) => ({ ...readStatement(r), seal: readSeal(r) });

export function readAccusation(r: Reader) {
  const [first, second, exhibit] = [readSigned(r), readSigned(r), r.u8()];
  check(exhibit <= 2, `unknown kind of exhibit ${exhibit}`);
  return {
    first,
    second,
    divergence: exhibit === 1 ? readDivergence(r) : undefined,
    fork: exhibit === 2 ? readFork(r) : undefined,
  };
}

type Accusation = ReturnType<typeof readAccusation>;
type Vote = ReturnType<typeof readVote>;

/** The rule that one signer of both statements would have broken, if any. */
export function offenceOf({ first, second, divergence, fork }: Accusation): Offence | undefined {
  if (first.epoch !== second.epoch) return undefined;
  if (first.type === "commit" && second.type === "commit" && !fork) return commitOffence(first, second, divergence);
  if (first.type !== "vote" || divergence) return undefined;
  if (second.type === "vote") return voteOffence(first, second, fork);
  if (second.type !== "nullify" || fork || first.kind !== FINALIZE || second.view < first.view) return undefined;
  const isLockBelow = second.lockView === first.view ? second.lockHeight < first.height : second.lockView < first.view;
  return isLockBelow ? "finalize_and_skip" : undefined;
}

function voteOffence(first: Vote, second: Vote, fork: Fork | undefined): Offence | undefined {
  if (first.view !== second.view) return undefined;
  const isOneChain = first.version > 1 && second.version > 1 && (first.kind === PROPOSE) === (second.kind === PROPOSE);
  if (fork) return isOneChain && separates(fork, first, second) ? "two_branches" : undefined;
  const isOneSlot = first.height === second.height && (first.kind === second.kind || isOneChain);
  return isOneSlot && !first.block.equals(second.block) ? "two_blocks" : undefined;
}

function commitOffence(first: Commit, second: Commit, divergence: Accusation["divergence"]): Offence | undefined {
  if (divergence) {
    const isProven = isInHistory(divergence.leaf, first.height, divergence.siblings, second);
    return isProven && !divergence.leaf.equals(leaf(first.encoded)) ? "two_histories" : undefined;
  }
  if (first.height === second.height) return first.encoded.equals(second.encoded) ? undefined : "two_results";
  return first.next && second.height > first.height ? "past_the_end" : undefined;
}
