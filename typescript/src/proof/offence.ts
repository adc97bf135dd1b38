import { type Commit, readCommit, readSeal } from "../ledger/committee.js";
import { leaf } from "../wire/merkle.js";
import type { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { readEarlyOutcome } from "./early.js";
import { isInHistory, readEarlier } from "./file.js";
import { type Fork, readDivergence, readFork, separates } from "./fork.js";

export type Offence =
  | "two_blocks"
  | "two_branches"
  | "finalize_and_skip"
  | "vote_and_skip"
  | "two_results"
  | "past_the_end"
  | "two_histories";

const [PROPOSE, NOTARIZE, FINALIZE] = [0, 1, 2];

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
  if (tag === 4) {
    const outcome = readEarlyOutcome(r);
    return { type: "outcome", version: 1, epoch: outcome.commit.epoch, ...outcome } as const;
  }
  check(tag === 3, `unknown kind of statement ${tag}`);
  return { type: "commit", version: 1, ...readCommit(r) } as const;
}

const readSigned = (r: Reader) => ({ ...readStatement(r), seal: readSeal(r) });

export function readAccusation(r: Reader) {
  const [first, second, exhibit] = [readSigned(r), readSigned(r), r.u8()];
  check(exhibit <= 2 || (exhibit === 3 && second.type === "commit"), `unknown kind of exhibit ${exhibit}`);
  return {
    first,
    second,
    divergence: exhibit === 1 ? readDivergence(r) : undefined,
    fork: exhibit === 2 ? readFork(r) : undefined,
    recorded: exhibit === 3 && second.type === "commit" ? readEarlier(r, second) : undefined,
  };
}

type Accusation = ReturnType<typeof readAccusation>;
type Statement = ReturnType<typeof readStatement>;
type Nullify = ReturnType<typeof readNullify>;
type Vote = NonNullable<ReturnType<typeof voteIn>>;

/** The rule that one signer of both statements would have broken, if any. */
export function offenceOf({ first, second, divergence, fork, recorded }: Accusation): Offence | undefined {
  if (first.epoch !== second.epoch) return undefined;
  if (recorded)
    return first.type === "outcome" && differOnOneBlock(first.commit, recorded) ? "two_histories" : undefined;
  if (first.type === "commit" && second.type === "commit" && !fork) return commitOffence(first, second, divergence);
  if (divergence) return undefined;
  if (!fork && differOnOneBlock(resultIn(first), resultIn(second))) return "two_results";
  const [vote, other] = [voteIn(first), voteIn(second)];
  if (vote && second.type === "nullify") return skipOffence(vote, second, fork);
  return vote && other && voteOffence(vote, other, fork);
}

/** An OUTCOME counts as a vote of version 2. */
function voteIn(statement: Statement) {
  if (statement.type === "vote") return { ...statement, isOutcome: false };
  if (statement.type !== "outcome") return undefined;
  const { grade, view, commit } = statement;
  const kind = grade === "locked" ? FINALIZE : NOTARIZE;
  return { version: 2, kind, view, height: commit.height, block: commit.block, isOutcome: true };
}

function resultIn(statement: Statement): Commit | undefined {
  if (statement.type === "outcome") return statement.commit;
  return statement.type === "commit" ? statement : undefined;
}

const differOnOneBlock = (one: Commit | undefined, other: Commit | undefined) =>
  one && other && one.block.equals(other.block) && !one.encoded.equals(other.encoded);

const outranks = (vote: Vote, view: bigint, height: bigint) =>
  view === vote.view ? height < vote.height : view < vote.view;

function skipOffence(vote: Vote, nullify: Nullify, fork: Fork | undefined): Offence | undefined {
  const { view, lockView, lockHeight, tip } = nullify;
  if (view < vote.view) return undefined;
  if (vote.kind === FINALIZE) return !fork && outranks(vote, lockView, lockHeight) ? "finalize_and_skip" : undefined;
  if (!vote.isOutcome) return undefined;
  if (fork) return tip?.view === vote.view && separates(fork, vote, tip) ? "vote_and_skip" : undefined;
  const isRival = tip?.view === vote.view && tip.height === vote.height && !tip.block.equals(vote.block);
  return !tip || isRival || outranks(vote, tip.view, tip.height) ? "vote_and_skip" : undefined;
}

function voteOffence(first: Vote, second: Vote, fork: Fork | undefined): Offence | undefined {
  if (first.view !== second.view) return undefined;
  const isOneChain = first.version > 1 && second.version > 1 && (first.kind === PROPOSE) === (second.kind === PROPOSE);
  if (fork) return isOneChain && separates(fork, first, second) ? "two_branches" : undefined;
  const isOneKind = first.kind === second.kind && !first.isOutcome && !second.isOutcome;
  const isOneSlot = first.height === second.height && (isOneKind || isOneChain);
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
