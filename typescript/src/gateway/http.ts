import { z } from "zod";
import { parseJson } from "../wire/json.js";

/** The gateway's refusal of a call. After a write, send the same ids again. */
export class GatewayError extends Error {
  override readonly name = "GatewayError";

  constructor(
    readonly code: string,
    message: string,
  ) {
    super(`${code}: ${message}`);
  }
}

/** Where to go on in the feed. Keep both parts. */
export interface FeedPosition {
  height: bigint;
  restarts: bigint;
}

/** A restart ceremony may have replaced what was read. Drop the entries from `position` on, and go on from there. */
export class Restarted extends GatewayError {
  constructor(
    message: string,
    readonly position: FeedPosition,
  ) {
    super("restarted", message);
  }
}

/** The reasons for an open answer that the bank's other gateway may not share. */
export const UNSERVED = new Set([
  "no_quorum",
  "not_the_writer",
  "stopped",
  "stalled",
  "key_not_in_force",
  "key_unavailable",
  "unknown_rules",
  "chain_stuck",
]);

export type Query = Record<string, string>;
export type Reply = { status: number; text: string; stale: boolean; headers: Headers };

export interface Call {
  method: string;
  /** After `/v1/`. */
  path: string;
  query: Query;
  body?: { type: string; content: string | Uint8Array } | undefined;
  /** By `performance.now()`. */
  until: number;
}

/** For the gateway's answer to arrive, once its own time for the call has passed. */
const GRACE_MS = 1000;

/** `fetch` itself gives up after 300 s. */
export const LONGEST_WAIT_MS = 290_000;

/** One request to one gateway. */
export async function request(url: string, token: string, call: Call, unwanted?: AbortSignal): Promise<Reply> {
  const timeoutMs = Math.min(Math.max(0, Math.ceil(call.until - performance.now())), LONGEST_WAIT_MS);
  // The timer of `AbortSignal.timeout` is lost at a garbage collection if only `AbortSignal.any` refers to it.
  const over = new AbortController();
  const timer = setTimeout(
    () => over.abort(new DOMException("the gateway did not answer in time", "TimeoutError")),
    timeoutMs + GRACE_MS,
  );
  const abort = () => over.abort();
  unwanted?.addEventListener("abort", abort);
  try {
    const query = new URLSearchParams({ ...call.query, timeout_ms: `${timeoutMs}` });
    const response = await fetch(`${url}/v1/${call.path}?${query}`, {
      method: call.method,
      headers: { authorization: `Bearer ${token}`, "content-type": call.body?.type ?? "application/json" },
      body: call.body?.content ?? null,
      redirect: "error",
      signal: over.signal,
    });
    const { status, headers } = response;
    return { status, text: await response.text(), stale: headers.has("meridian-stale"), headers };
  } finally {
    clearTimeout(timer);
    unwanted?.removeEventListener("abort", abort);
  }
}

export const failureSchema = z.object({ error: z.string(), message: z.string() });
const restartedSchema = z.object({ error: z.literal("restarted"), from_height: z.bigint(), restarts: z.bigint() });
const asOfSchema = z.object({ as_of: z.bigint() });

/** The JSON of an answer. One that names an error throws it, after `told` has heard its height. */
export function jsonOf(reply: Reply, told: (height: bigint) => void): unknown {
  if (reply.status >= 400 && !reply.text.trimStart().startsWith("{"))
    throw new GatewayError(`http_${reply.status}`, "the answer is not a gateway's, and may be a proxy's");
  const answer = parseJson(reply.text);
  told(asOfSchema.safeParse(answer).data?.as_of ?? 0n);
  const failure = failureSchema.safeParse(answer).data;
  if (!failure) return answer;
  const restart = restartedSchema.safeParse(answer).data;
  if (restart) throw new Restarted(failure.message, { height: restart.from_height, restarts: restart.restarts });
  throw new GatewayError(failure.error, failure.message);
}
