import { UsedIds } from "./used-ids.js";

/**
 * Which ids have applied or still may. A refusal speaks only for its own attempt, since another copy may be in a socket
 * or in the bank's other gateway. So an id is refused only if every attempt at it was.
 */
export class Attempts {
  readonly #unrefused = new Map<string, number>();
  readonly #used = new UsedIds();

  /** An attempt is about to leave. Until it is refused it may apply, also if its answer never comes. */
  begin(id: string): void {
    this.#add(id, 1);
  }

  /** One attempt did nothing. */
  refused(id: string): void {
    this.#add(id, -1);
  }

  /** The id has a final answer, which no later refusal takes back. */
  used(id: string): void {
    this.#used.add(id.toLowerCase());
    this.#unrefused.delete(id.toLowerCase());
  }

  mayBeUsed(id: string): boolean {
    return this.#unrefused.has(id.toLowerCase()) || this.#used.mayHave(id.toLowerCase());
  }

  #add(id: string, change: number): void {
    const key = id.toLowerCase();
    const count = (this.#unrefused.get(key) ?? 0) + change;
    if (count > 0) this.#unrefused.set(key, count);
    else this.#unrefused.delete(key);
  }
}
