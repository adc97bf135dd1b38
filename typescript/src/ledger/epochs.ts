import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { type Certificate, type Commit, type Committee, checkQuorum, readCertificate } from "./committee.js";
import type { Genesis } from "./genesis.js";
import { checkRestart, readRestart } from "./restart.js";

/** The committees that a chain of handovers proves, from the founding one on. */
export class Epochs {
  readonly #ledger: Buffer;
  readonly #ended = new Map<bigint, { committee: Committee; end: Commit }>();
  #current: Committee;

  constructor(genesis: Genesis, handovers: readonly Buffer[]) {
    this.#ledger = genesis.hash;
    this.#current = genesis.committee;
    for (const handover of handovers) Reader.whole(handover, (r) => this.#follow(r));
  }

  committeeOf(epoch: bigint): Committee {
    const committee = epoch === this.#current.epoch ? this.#current : this.#ended.get(epoch)?.committee;
    check(committee, `no handover leads to epoch ${epoch}`);
    return committee;
  }

  /** The committee in office at the commit's height, which must not be the last of its epoch. */
  committeeBeforeEnd({ epoch, height }: Commit): Committee {
    const committee = this.committeeOf(epoch);
    const end = this.#ended.get(epoch)?.end;
    const isWithin = height >= committee.firstHeight && (!end || height < end.height);
    check(isWithin, `height ${height} is not before the end of epoch ${epoch}`);
    return committee;
  }

  checkCertificate(certificate: Certificate): void {
    const { commit } = certificate;
    const committee = this.committeeOf(commit.epoch);
    const ended = this.#ended.get(commit.epoch);
    const isWithin = commit.height >= committee.firstHeight && (!ended || commit.height <= ended.end.height);
    check(isWithin, `height ${commit.height} is outside epoch ${commit.epoch}`);
    if (ended?.end.height === commit.height) {
      check(commit.encoded.equals(ended.end.encoded), `epoch ${commit.epoch} ended with another commit`);
      if (certificate.seals.length === 0) return;
    }
    checkQuorum(certificate, committee, this.#ledger);
  }

  #follow(r: Reader): void {
    const tag = r.u8();
    check(tag === 1 || tag === 2, `unknown kind of handover ${tag}`);
    const end = tag === 1 ? this.#certifiedEnd(r) : this.#orderedEnd(r);
    const committee = this.#current;
    check(end.epoch === committee.epoch && end.height >= committee.firstHeight, "a handover is out of order");
    check(end.next?.epoch === end.epoch + 1n, "a handover does not name the next epoch");
    check(end.next.firstHeight === end.height + 1n, "a handover does not name the next height");
    this.#ended.set(end.epoch, { committee, end });
    this.#current = end.next;
  }

  #certifiedEnd(r: Reader): Commit {
    const certificate = readCertificate(r);
    this.checkCertificate(certificate);
    return certificate.commit;
  }

  #orderedEnd(r: Reader): Commit {
    const restart = readRestart(r);
    const end = restart.order.ends[r.u8()];
    check(end, "a restart has no such step");
    this.checkCertificate(restart.certificate);
    checkRestart(restart, this.#ledger);
    return end;
  }
}
