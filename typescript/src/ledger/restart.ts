import { hashUnder, isValidSignature, signedBytes } from "../wire/crypto.js";
import type { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { readCertificate, readCommit, readCommittee } from "./committee.js";
import type { Genesis } from "./genesis.js";
import { checkState, readStateSummary } from "./state.js";

/** The end of an epoch that the banks ordered, because its committee could not. */
export type Restart = ReturnType<typeof readRestart>;

const readBank = (r: Reader) => ({
  index: r.u16(),
  name: r.text(),
  bic: r.optional(() => r.text()),
  paymentKeys: r.list(() => r.key()),
  gatewayKeys: r.list(() => r.key()),
  governanceKey: r.key(),
  suspended: r.flag(),
  ...readStanding(r),
});

function readStanding(r: Reader) {
  const flags = r.u8();
  check(flags < 16 || (flags >= 24 && flags < 32), "unknown flags of a bank");
  return {
    barred: (flags & 1) !== 0,
    treasuryKey: flags & 2 ? r.key() : undefined,
    governs: (flags & 4) === 0,
    quotas: flags & 8 ? readQuotas(r) : undefined,
  };
}

/** The top bit of the bytes a day says that a quota of recent credits follows. */
const readQuotas = (r: Reader) => ({ accounts: r.u64(), holds: r.u64(), credits: r.i64() < 0n ? r.u64() : undefined });

const readNode = (r: Reader) => ({
  name: r.text(),
  bank: r.u16(),
  identityKey: r.key(),
  votingKey: r.optional(() => r.key()),
  host: r.text(),
  port: r.u16(),
  location: r.text(),
  convicted: r.flag(),
  resting: r.flag(),
});

const readRoster = (r: Reader) => ({
  banks: r.list(readBank),
  nodes: r.list(readNode),
  committee: readCommittee(r),
  parameters: r.list(() => ({ name: r.text(), value: r.u64() })),
});

export const readRestart = (r: Reader) => ({
  order: r.encoded(() => ({ undisputed: r.version(2) === 2 ? r.u64() : undefined, ends: r.list(readCommit) })),
  roster: r.encoded(readRoster),
  recordsHash: r.hash(),
  state: readStateSummary(r),
  certificate: readCertificate(r),
  approvals: r.list(() => ({ bank: r.text(), signature: r.signature() })),
});

/** Checks all but the roster's certificate, which needs the committees so far. */
export function checkRestart(restart: Restart, genesis: Genesis): void {
  const { order, roster, recordsHash, state, certificate } = restart;
  const [first] = order.ends;
  check(first && order.ends.length <= 2, "a restart must end one or two epochs");
  check(certificate.commit.height < first.height, "a restart's roster is not from before it");
  check(roster.committee.epoch === first.epoch, "a restart's roster is of another epoch");
  if (certificate.commit.height === 0n) {
    check(first.epoch === genesis.committee.epoch, "a restart's roster is of another epoch");
    checkApprovals(restart, genesis.governors, genesis.hash);
    return;
  }
  checkState(state, certificate.commit);
  const membership = hashUnder("membership/1", hashUnder("roster/1", roster.encoded), recordsHash);
  check(membership.equals(state.membership), "a restart's roster is not the state's");
  const voters = roster.banks.filter(({ governs, suspended }) => governs && !suspended);
  checkApprovals(restart, voters, genesis.hash);
}

/** Only a bank's first approval counts. A further one is under a key that it got in voided blocks. */
function checkApprovals({ order, approvals }: Restart, voters: Genesis["governors"], ledger: Buffer): void {
  const firsts = new Map(approvals.toReversed().map(({ bank, signature }) => [bank, signature]));
  check(3 * firsts.size > 2 * voters.length, "too few banks approve a restart");
  const message = signedBytes("restart/1", ledger, order.encoded);
  for (const [bank, signature] of firsts) {
    const voter = voters.find(({ name }) => name === bank);
    check(voter && isValidSignature(voter.governanceKey, message, signature), "a restart's approval is not valid");
  }
}
