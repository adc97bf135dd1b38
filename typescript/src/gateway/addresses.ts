/** Twice the usual wait across sites. */
const SILENCE_MS = 100;

/** An attempt that breaks off may still apply, so a clear answer is not traded for one at a gateway that just did. */
const DOWN_MS = 1000;

type Ending<T> = { position: number } & ({ value: T } | { failure: unknown });

const wasNeverSent = (failure: unknown) =>
  failure instanceof Error && (failure.cause as { code?: string } | undefined)?.code === "ECONNREFUSED";

/**
 * A bank's gateways, of which any takes any call. It stays with the one that serves, and makes the same call at the
 * next as soon as that one fails or has served nothing for a moment.
 */
export class Addresses {
  readonly urls: readonly string[];
  readonly #failedAt = new Map<number, number>();
  readonly #servedAt = new Map<number, number>();
  #current = 0;

  constructor(urls: readonly string[]) {
    if (urls.length === 0) throw new RangeError("there is no gateway's url");
    this.urls = urls.map((url) => url.replace(/\/$/, ""));
  }

  /**
   * The first value that `serves`, or else the first that `suffices`, or the last at all. One that `isRejection` comes
   * after any other and after the failure of an attempt that may have arrived, and draws no later call to its gateway.
   * With no value, it throws the last failure.
   */
  async call<T>(
    attempt: (url: string, unwanted: AbortSignal) => Promise<T>,
    serves: (value: T) => boolean,
    suffices: (value: T) => boolean = () => false,
    isRejection: (value: T) => boolean = () => false,
    silenceMs = SILENCE_MS,
  ): Promise<T> {
    const over = new AbortController();
    const underWay = new Map<number, Promise<Ending<T>>>();
    const untried = this.urls.map((_, step) => (this.#current + step) % this.urls.length);
    const rank = (ending: Ending<T>) => {
      if ("failure" in ending) return wasNeverSent(ending.failure) ? 0 : 2;
      return isRejection(ending.value) ? 1 : suffices(ending.value) ? 4 : 3;
    };
    const first = this.#current;
    let rankOfFirst = -1;
    let best: Ending<T> | undefined;
    try {
      while (untried.length > 0 || underWay.size > 0) {
        const position = untried.shift();
        if (position !== undefined && best && "value" in best && this.#isDown(position)) continue;
        if (position !== undefined) {
          const ending = attempt(`${this.urls[position]}`, over.signal).then(
            (value) => ({ position, value }),
            (failure: unknown) => ({ position, failure }),
          );
          underWay.set(position, ending);
        }
        const ending = await this.#next(underWay, untried.length > 0, silenceMs);
        if (ending === undefined) continue;
        underWay.delete(ending.position);
        if ("value" in ending && serves(ending.value)) {
          this.#current = ending.position;
          this.#servedAt.set(ending.position, performance.now());
          return ending.value;
        }
        if ("failure" in ending) this.#failedAt.set(ending.position, performance.now());
        if (ending.position === first) rankOfFirst = rank(ending);
        if (best === undefined || (rank(best) < 4 && rank(ending) >= rank(best))) best = ending;
      }
    } finally {
      over.abort();
    }
    if (best === undefined || "failure" in best) throw best?.failure;
    // An answer that is no better than its own draws no call away from the gateway that has served.
    if (!isRejection(best.value) && rank(best) > rankOfFirst) this.#current = best.position;
    return best.value;
  }

  #isDown(position: number): boolean {
    return performance.now() - (this.#failedAt.get(position) ?? -DOWN_MS) < DOWN_MS;
  }

  /** Undefined after a silence. Calls that a gateway serves meanwhile show that this one is only busy. */
  async #next<T>(underWay: Map<number, Promise<T>>, mindsSilence: boolean, silenceMs: number): Promise<T | undefined> {
    const endings = [...underWay.values()];
    const servedAt = () => Math.max(...[...underWay.keys()].map((position) => this.#servedAt.get(position) ?? 0));
    if (!mindsSilence) return Promise.race(endings);
    for (let leftMs = silenceMs; leftMs > 0; leftMs = servedAt() + silenceMs - performance.now()) {
      let timer: ReturnType<typeof setTimeout> | undefined;
      const silence = new Promise<undefined>((resolve) => {
        timer = setTimeout(() => resolve(undefined), leftMs);
      });
      const ending = await Promise.race([...endings, silence]).finally(() => clearTimeout(timer));
      if (ending !== undefined) return ending;
    }
    return undefined;
  }
}
