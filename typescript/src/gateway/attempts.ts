/**
 * Which ids may still apply. A refusal speaks only for its own attempt, since another copy may be in a socket or in
 * the bank's other gateway. So an id is refused only if every attempt at it was.
 */
export class Attempts {
  readonly #unrefused = new Map<string, number>();

  /** An attempt is about to leave. Until it is refused it may apply, also if its answer never comes. */
  begin(id: string): void {
    this.#add(id, 1);
  }

  /** One attempt did nothing. */
  refused(id: string): void {
    this.#add(id, -1);
  }

  /** The id is forgotten, so that memory does not grow with history. */
  certified(id: string): void {
    this.#unrefused.delete(id.toLowerCase());
  }

  mayApply(id: string): boolean {
    return this.#unrefused.has(id.toLowerCase());
  }

  #add(id: string, change: number): void {
    const key = id.toLowerCase();
    const count = (this.#unrefused.get(key) ?? 0) + change;
    if (count > 0) this.#unrefused.set(key, count);
    else this.#unrefused.delete(key);
  }
}
