import { Reader } from "../wire/reader.js";
import { check } from "../wire/unproven.js";
import { type Certificate, type Commit, type Committee, checkQuorum, readCertificate } from "./committee.js";
import type { Genesis } from "./genesis.js";
import { checkRestart, type Restart, readRestart } from "./restart.js";

interface Handover {
  end: Commit;
  order?: Restart["order"];
  checkSigned(): void;
}

/** The committees that a chain of handovers proves, from the founding one on. */
export class Epochs {
  readonly #genesis: Genesis;
  readonly #ended = new Map<bigint, { committee: Committee; end: Commit }>();
  readonly #handovers: Buffer[] = [];
  readonly #orders: Restart["order"][] = [];
  readonly #first: bigint;
  #current: Committee;

  constructor(genesis: Genesis, handovers: readonly Buffer[] = []) {
    this.#genesis = genesis;
    this.#current = genesis.committee;
    this.#first = genesis.committee.epoch;
    this.follow(handovers);
  }

  /** The newest epoch whose committee has been checked. */
  get epoch(): bigint {
    return this.#current.epoch;
  }

  /** Takes handovers in order. One that ends an epoch which has ended here must agree, and is not checked again. */
  follow(handovers: readonly Buffer[]): void {
    for (const encoded of handovers) {
      const { end, order, checkSigned } = Reader.whole(encoded, (r) => this.#read(r));
      const known = this.#ended.get(end.epoch)?.end;
      if (known) {
        check(known.encoded.equals(end.encoded), `epoch ${end.epoch} ended with another commit`);
        continue;
      }
      checkSigned();
      this.#advance(end);
      this.#handovers.push(encoded);
      if (order) this.#orders.push(order);
    }
  }

  /** What leads from the genesis to an epoch, as far as it is known. */
  handoversTo(epoch: bigint): Buffer[] {
    return this.#handovers.slice(0, Number(epoch - this.#first));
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
    checkQuorum(certificate, committee, this.#genesis.hash);
  }

  /** Refuses a height that a fork has put in dispute, unless the commit that vouches for it is the restart's or later. */
  checkUndisputed(height: bigint, certified: Commit): void {
    for (const { undisputed, ends } of this.#orders) {
      if (undisputed === undefined || height <= undisputed) continue;
      check(
        ends.some((end) => end.encoded.equals(certified.encoded)) || ends.every((end) => end.height < certified.height),
        `height ${height} may be of a branch that a restart has abandoned: fetch the proof again`,
      );
    }
  }

  #read(r: Reader): Handover {
    const tag = r.u8();
    check(tag === 1 || tag === 2, `unknown kind of handover ${tag}`);
    return tag === 1 ? this.#certifiedEnd(r) : this.#orderedEnd(r);
  }

  #advance(end: Commit): void {
    const committee = this.#current;
    check(end.epoch === committee.epoch && end.height >= committee.firstHeight, "a handover is out of order");
    check(end.next?.epoch === end.epoch + 1n, "a handover does not name the next epoch");
    check(end.next.firstHeight === end.height + 1n, "a handover does not name the next height");
    this.#ended.set(end.epoch, { committee, end });
    this.#current = end.next;
  }

  #certifiedEnd(r: Reader): Handover {
    const certificate = readCertificate(r);
    return { end: certificate.commit, checkSigned: () => this.checkCertificate(certificate) };
  }

  #orderedEnd(r: Reader): Handover {
    const restart = readRestart(r);
    const end = restart.order.ends[r.u8()];
    check(end, "a restart has no such step");
    const checkSigned = () => {
      if (restart.certificate.commit.height > 0n) this.checkCertificate(restart.certificate);
      checkRestart(restart, this.#genesis);
    };
    return { end, order: restart.order, checkSigned };
  }
}
