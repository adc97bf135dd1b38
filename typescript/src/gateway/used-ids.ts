import { hash } from "node:crypto";

/** About as much memory as the filter takes. */
const MOST_EXACT = 1 << 17;

const FILTER_BITS = 1 << 27;
const BITS_PER_ID = 4;

/**
 * A set of ids that never forgets one, in bounded memory. The older ones go into a Bloom filter, which may also claim
 * an id that it was never given: one in 200 after ten million.
 */
export class UsedIds {
  readonly #newest = new Set<string>();
  #filter: Uint8Array | undefined;

  add(id: string): void {
    if (this.#newest.add(id).size < MOST_EXACT) return;
    this.#filter ??= new Uint8Array(FILTER_BITS / 8);
    // A few at a time, so that no call holds the program up.
    let left = 1024;
    for (const oldest of this.#newest) {
      for (const bit of bitsOf(oldest)) this.#filter[bit >>> 3] = (this.#filter[bit >>> 3] ?? 0) | (1 << (bit & 7));
      this.#newest.delete(oldest);
      if (--left === 0) return;
    }
  }

  mayHave(id: string): boolean {
    const filter = this.#filter;
    if (this.#newest.has(id)) return true;
    return filter !== undefined && bitsOf(id).every((bit) => (filter[bit >>> 3] ?? 0) & (1 << (bit & 7)));
  }
}

function bitsOf(id: string): number[] {
  const digest = hash("sha256", id, "buffer");
  return Array.from({ length: BITS_PER_ID }, (_, part) => digest.readUInt32BE(4 * part) % FILTER_BITS);
}
