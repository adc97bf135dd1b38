import { setImmediate } from "node:timers/promises";
import { stringify } from "lossless-json";
import { z } from "zod";
import { Epochs } from "../ledger/epochs.js";
import type { Genesis } from "../ledger/genesis.js";
import { type Balance, verifyBalance } from "../proof/balance.js";
import { selfContained } from "../proof/file.js";
import { type Receipt, verifyReceipt } from "../proof/receipt.js";
import { parseJson, shaped } from "../wire/json.js";
import { check } from "../wire/unproven.js";
import { Addresses } from "./addresses.js";
import { Attempts } from "./attempts.js";
import { FEED_START, type FeedPage, feedPage, queryFrom, type Report, reportIn } from "./feed.js";
import { type Floor, floorOf } from "./floor.js";
import { decides, type HoldState, holdSchema, type Position } from "./hold.js";
import {
  type FeedPosition,
  failureSchema,
  GatewayError,
  jsonOf,
  type Query,
  type Reply,
  request,
  UNSERVED,
} from "./http.js";
import { type Limits, limitsSchema } from "./limits.js";
import { Messages } from "./messages.js";
import { plainAccount, settles, type Transfer } from "./transfer.js";

export interface GatewayOptions {
  /** The bank's gateway, or all of them. */
  url: string | readonly string[];
  token: string;
  /** The bank that the token acts for. Another bank's receipt for the same id is refused. */
  bank: string;
  genesis: Genesis;
  /** For a whole call, 10,000 unless given. A gateway that has not answered a second later is given up. */
  timeoutMs?: number;
  /** The `height` of an earlier client, so that reads never go back across a restart. */
  minHeight?: bigint;
}

/** What a verified receipt proves, with the file's text to keep. */
export type ProvenReceipt = Receipt & { file: string };

/** What became of a hold. No receipt exists for `open` and `expired`, so those are the gateway's word. */
export interface Hold {
  state: HoldState;
  /** Proves the hold's terms and its reference. */
  placed: ProvenReceipt;
  /** While it is open, on the gateway's word. It is sooner than in `placed` if the longest life has been lowered. */
  expiresMs?: bigint;
  /** Proves that it was posted or voided. */
  decided?: ProvenReceipt;
}

const uncertifiedSchema = z.object({
  status: z.enum(["pending", "refused", "unknown", "conflict", "invalid", "expired"]),
  reason: z.string().nullish(),
  message: z.string().nullish(),
  unused: z.boolean().optional(),
  /** `HEIGHT/INDEX`, for a conflict whose id has been applied with other fields. */
  applied_at: z.string().optional(),
});

/**
 * The gateway's word only, since no certificate exists for these. `refused` and `unknown` mean that no attempt of this
 * client at the id was sent. Only `unused` adds that a quorum has confirmed that no other has paid it.
 */
export type Uncertified = z.output<typeof uncertifiedSchema>;

const outcomeSchema = z.union([
  uncertifiedSchema,
  z.object({
    status: z.enum(["applied", "declined", "cancelled"]),
    height: z.bigint().optional(),
    receipt: z.unknown(),
  }),
]);

const toldSchema = z.object({
  status: z.enum(["applied", "declined", "cancelled"]),
  reason: z.string().nullish(),
  height: z.bigint(),
  index: z.bigint(),
  replayed: z.boolean(),
  certificate: z.enum(["voted", "locked", "commit"]),
});

/** A certified outcome on the gateway's word. `voted` and `locked` are early certificates. */
export type Told = z.output<typeof toldSchema>;

const reasonSchema = z.object({ reason: z.string().nullish() });

/** A 4xx that says nothing of the ledger. The gateways may differ in it, as while a token is being replaced. */
function isRejection({ status, text }: Reply): boolean {
  return status >= 400 && status < 500 && status !== 429 && !/"(status|as_of)"\s*:/.test(text);
}

/** A gateway that is cut off still answers the ids that it knows. The other one would share only an overload. */
function serves(reply: Reply): boolean {
  const { status, text, stale } = reply;
  if (status >= 500 || stale || isRejection(reply)) return false;
  if (status !== 202 && !text.startsWith("[")) return true;
  const outcomes = z.array(reasonSchema).safeParse([parseJson(text)].flat()).data ?? [];
  return !outcomes.some(({ reason }) => UNSERVED.has(reason ?? ""));
}

/** What a reply says of each id of a write. Only a gateway's own 4xx says that a whole request was turned away. */
function statusesOf(ids: string[], { status, text }: Reply): string[] {
  if (ids.length === 0 || !/^[[{]/.test(text)) return [];
  const json = parseJson(text);
  if (status >= 400 && status < 500 && failureSchema.safeParse(json).success) return ids.map(() => "refused");
  const outcome = z.object({ status: z.string() });
  const outcomes = z
    .array(outcome)
    .length(ids.length)
    .safeParse(Array.isArray(json) ? json : ids.map(() => json)).data;
  return outcomes?.map((each) => each.status) ?? [];
}

const shed = (): Uncertified => ({ status: "refused", reason: "overloaded" });

/** A busy gateway turns a whole request away unread. */
function ifShed(call: Promise<unknown>, refusal: unknown): Promise<unknown> {
  return call.catch((failure: unknown) => {
    if (failure instanceof GatewayError && failure.code === "overloaded") return refusal;
    throw failure;
  });
}

const UNSENT = new Set(["refused", "unknown", "invalid"]);
const FINAL = new Set(["applied", "declined", "cancelled", "conflict", "expired"]);

const higher = (one: bigint, other: bigint) => (one > other ? one : other);

/** Checking more at a stretch would hold up the rest of the program. */
const RECEIPTS_PER_TURN = 16;

/** One bank's gateway, whose every receipt and balance is checked against the genesis. A false one throws `Unproven`. */
export class Gateway {
  readonly messages: Messages;
  readonly #options: GatewayOptions;
  readonly #addresses: Addresses;
  readonly #floor: Floor;
  readonly #epochs: Epochs;
  readonly #attempts = new Attempts();
  /** Unproven, so other banks' reads have a quorum confirm their height, and do not wait for this one. */
  #toldHeight = 0n;

  constructor(options: GatewayOptions) {
    this.#options = options;
    this.#addresses = new Addresses([options.url].flat());
    this.#floor = floorOf(options.genesis);
    this.#epochs = new Epochs(options.genesis);
    this.#saw(options.minHeight ?? 0n);
    this.messages = new Messages({
      addresses: this.#addresses,
      token: options.token,
      currency: options.genesis.currency,
      deadline: () => this.#deadline(),
      told: (height) => this.#told(height),
      read: (path) => this.#call(this.#deadline(), "GET", path, this.#atFloor()),
      receipt: (id) => this.receipt(id),
      checked: (json) => this.#accept(verifyReceipt(json, options.genesis, this.#epochs), json),
    });
  }

  /** The highest certified height that this program's clients of the ledger have seen, at any bank. */
  get height(): bigint {
    return higher(this.#floor.height, this.#floor.told);
  }

  /** Sends transfers, which apply in order, and returns an outcome for each, proven by the COMMIT certificate. */
  async pay(transfers: readonly Transfer[]): Promise<(ProvenReceipt | Uncertified)[]> {
    const ids = transfers.map(({ id }) => `${id}`);
    const until = this.#deadline();
    const call = this.#call(until, "POST", "transfers", this.#knowing({ receipts: "true" }), transfers, ids);
    const answer = await ifShed(call, ids.map(shed));
    const answers = shaped(z.array(z.unknown()).length(transfers.length), answer);
    const outcomes = [];
    for (const [position, transfer] of transfers.entries()) {
      const outcome = await this.#outcome(until, transfer.id, answers[position]);
      check(!("file" in outcome) || settles(outcome, transfer), `the receipt of ${transfer.id} has other terms`);
      if (outcomes.push(outcome) % RECEIPTS_PER_TURN === 0) await setImmediate();
    }
    return outcomes.map((outcome, position) => this.#ofAllAttempts(`${ids[position]}`, outcome));
  }

  /** The same without receipts, so that it need not wait for the COMMIT certificate. It takes the gateway's word. */
  async send(transfers: readonly Transfer[], wait: "first" | "commit" = "first"): Promise<(Told | Uncertified)[]> {
    const ids = transfers.map(({ id }) => `${id}`);
    const call = this.#call(this.#deadline(), "POST", "transfers", { await: wait }, transfers, ids);
    const answer = await ifShed(call, ids.map(shed));
    const outcomes = shaped(z.array(z.union([uncertifiedSchema, toldSchema])).length(ids.length), answer);
    for (const outcome of outcomes) if ("certificate" in outcome) this.#told(outcome.height);
    return outcomes.map((outcome, position) => this.#ofAllAttempts(`${ids[position]}`, outcome));
  }

  /** Returns the id's earlier outcome, or a certified `cancelled`. */
  async cancel(id: string): Promise<ProvenReceipt | Uncertified> {
    const path = `transfers/${encodeURIComponent(id)}/cancel`;
    const until = this.#deadline();
    const call = this.#call(until, "POST", path, this.#knowing({ receipts: "true" }), undefined, [id]);
    return this.#ofAllAttempts(id, await this.#outcome(until, id, await ifShed(call, shed())));
  }

  /**
   * An id with no outcome throws the `GatewayError` `unknown_id`, or `pending` if it is open at the gateway. Only
   * `cancel` proves that it will never pay.
   */
  receipt(id: string): Promise<ProvenReceipt> {
    return this.#receipt(this.#deadline(), id);
  }

  async #receipt(until: number, id: string): Promise<ProvenReceipt> {
    const path = `transfers/${encodeURIComponent(id)}/receipt`;
    const answer = await this.#call(until, "GET", path, this.#knowing(this.#atFloor()));
    const status = uncertifiedSchema.safeParse(answer).data?.status;
    if (status === "pending") throw new GatewayError(status, `${id} has no outcome yet`);
    if (status === "expired") throw new GatewayError(status, `${id} is behind the bank's horizon, and may have paid`);
    return this.#proven(id, answer);
  }

  /** The account at a height no lower than any that this program had seen when the call began. */
  async balance(account: string): Promise<Balance & { file: string }> {
    const floor = this.#ownFloor();
    const query = this.#knowing({ proof: "true", ...this.#atFloor() });
    const answer = await this.#call(this.#deadline(), "GET", `accounts/${encodeURIComponent(account)}`, query);
    const { proof } = shaped(z.object({ proof: z.unknown() }), answer);
    const balance = verifyBalance(proof, this.#options.genesis, this.#epochs);
    check(balance.account === plainAccount(account), `the proof is for ${balance.account}`);
    check(balance.height >= floor, `the proof is for height ${balance.height}, below ${floor}`);
    return this.#accept(balance, proof);
  }

  /** A hold that this bank placed, or that `payerBank` placed in its favour. Money moved only if it is `posted`. */
  async hold(id: string, payerBank = this.#options.bank): Promise<Hold> {
    const query = { payer_bank: payerBank, ...this.#atFloor() };
    const until = this.#deadline();
    const found = shaped(holdSchema, await this.#call(until, "GET", `holds/${encodeURIComponent(id)}`, query));
    const { state, ended } = found;
    const placed = await this.#receiptAt(until, found.placed);
    const isHold = placed.kind === "hold" && placed.status === "applied";
    check(isHold && placed.id === id.toLowerCase() && placed.bank === payerBank, `the receipt does not place ${id}`);
    if (state === "open") return { state, placed, expiresMs: found.expires_ms };
    if (state === "expired") return { state, placed };
    check(ended, `nothing shows that ${id} was ${state}`);
    const decided = await this.#receiptAt(until, ended);
    check(decides(decided, placed, state), `the receipt does not show that ${id} was ${state}`);
    return { state, placed, decided };
  }

  /** The bank's next debits and credits, on the gateway's word. At the end it waits briefly for news. */
  async feed(from: FeedPosition = FEED_START): Promise<FeedPage> {
    return feedPage(await this.#call(this.#deadline(), "GET", "feed", { ...queryFrom(from), ...this.#atFloor() }));
  }

  /** Proves an entry of the feed, whichever bank paid. */
  receiptAt(entry: Position): Promise<ProvenReceipt> {
    return this.#receiptAt(this.#deadline(), entry);
  }

  /** The bank's limited tokens, and what each has used today. */
  async limits(): Promise<Limits> {
    return shaped(limitsSchema, await this.#call(this.#deadline(), "GET", "limits", {}));
  }

  /** Has all the bank's gateways reject instant offers with `AB08`, until `signOn`. It takes the scope `operate`. */
  signOff(): Promise<void> {
    return this.#sign("sign-off");
  }

  signOn(): Promise<void> {
    return this.#sign("sign-on");
  }

  /** It names the state that it changes, since an attempt that a frozen gateway holds must not undo a later call. */
  async #sign(path: string): Promise<void> {
    const until = this.#deadline();
    const { changes } = shaped(z.object({ changes: z.bigint() }), await this.#call(until, "GET", "sign-offs", {}));
    await this.#call(until, "POST", path, { changes: `${changes}` });
  }

  /** A closed day. `date` is a camt.053's booking date, such as "2027-01-05". */
  statement(
    day: bigint,
    query: { format?: "csv" | "camt.053"; account?: string; date?: string } = {},
  ): Promise<Report> {
    return this.#download(`days/${day}/statement`, query);
  }

  /** The open day so far, or all since the `next` of an earlier one. A camt with no account throws `no_entries`. */
  report(
    options: { format?: "csv" | "camt.052" | "camt.054"; account?: string; from?: FeedPosition } = {},
  ): Promise<Report> {
    const { from, ...query } = options;
    return this.#download("report", { ...query, ...(from && queryFrom(from)) });
  }

  /** It is much work, so only a gateway that fails is left for the other. */
  async #download(path: string, given: Partial<Query>): Promise<Report> {
    const query = this.#atFloor();
    for (const [name, value] of Object.entries(given)) if (value !== undefined) query[name] = value;
    const call = { method: "GET", path, query, until: this.#deadline() };
    const attempt = (url: string, unwanted: AbortSignal) => request(url, this.#options.token, call, unwanted);
    const suffices = ({ status }: Reply) => status === 200;
    const silenceMs = (call.until - performance.now()) / 3;
    const reply = await this.#addresses.call(attempt, serves, suffices, isRejection, silenceMs);
    if (reply.status !== 200) jsonOf(reply, (height) => this.#told(height));
    const report = reportIn(reply);
    this.#told(report.next.height - 1n);
    return report;
  }

  async #receiptAt(until: number, { height, index }: Position): Promise<ProvenReceipt> {
    const json = await this.#call(until, "GET", `feed/${height}/${index}/receipt`, this.#knowing(this.#atFloor()));
    const receipt = verifyReceipt(json, this.#options.genesis, this.#epochs);
    check(`${receipt.height}/${receipt.index}` === `${height}/${index}`, `the receipt is not of ${height}/${index}`);
    return this.#accept(receipt, json);
  }

  async #outcome(until: number, id: string, answer: unknown): Promise<ProvenReceipt | Uncertified> {
    const outcome = shaped(outcomeSchema, answer);
    if (!("receipt" in outcome)) return outcome;
    if (outcome.receipt !== null) return this.#proven(id, outcome.receipt);
    this.#told(outcome.height ?? 0n);
    return this.#receipt(until, id);
  }

  #ofAllAttempts<T extends ProvenReceipt | Told>(id: string, outcome: T | Uncertified): T | Uncertified {
    if (outcome.status !== "refused" && outcome.status !== "unknown") return outcome;
    if (!this.#attempts.mayBeUsed(id)) return outcome;
    return { status: "pending", reason: outcome.reason };
  }

  #proven(id: string, json: unknown): ProvenReceipt {
    const receipt = verifyReceipt(json, this.#options.genesis, this.#epochs);
    const isOwn = receipt.id === id.toLowerCase() && receipt.bank === this.#options.bank;
    check(isOwn, `the receipt is for ${receipt.id} of ${receipt.bank}`);
    this.#attempts.used(id);
    return this.#accept(receipt, json);
  }

  #told(height: bigint): void {
    this.#toldHeight = higher(this.#toldHeight, height);
    this.#floor.told = higher(this.#floor.told, height);
  }

  #ownFloor(): bigint {
    return higher(this.#floor.height, this.#toldHeight);
  }

  /** A read needs no quorum if its floor is all that the program has seen. */
  #atFloor(): Query {
    const floor = this.#ownFloor();
    return { min_height: `${floor}`, own_floor: `${floor >= this.#floor.told}` };
  }

  #saw(height: bigint): void {
    if (height > this.#floor.height) this.#floor.height = height;
  }

  #accept<T extends { height: bigint }>(proven: T, json: unknown): T & { file: string } {
    this.#saw(proven.height);
    const epochs = this.#epochs;
    return {
      ...proven,
      // Made when it is read, since it repeats every handover.
      get file() {
        return `${stringify(selfContained(json, epochs), null, 2)}\n`;
      },
    };
  }

  /** Asks for only the handovers that this client has not checked. */
  #knowing(query: Query): Query {
    return { ...query, known_epoch: `${this.#epochs.epoch}` };
  }

  /** Every request of a call ends by the same time. */
  #deadline(): number {
    return performance.now() + (this.#options.timeoutMs ?? 10_000);
  }

  /** `paying` are the ids that the call may use. */
  async #call(
    until: number,
    method: string,
    path: string,
    query: Query,
    body?: unknown,
    paying: string[] = [],
  ): Promise<unknown> {
    const content = stringify(body);
    const call = { method, path, query, until, body: content ? { type: "application/json", content } : undefined };
    const reply = await this.#addresses.call(
      async (url, signal) => {
        for (const id of paying) this.#attempts.begin(id);
        const got = await request(url, this.#options.token, call, signal);
        for (const [position, status] of statusesOf(paying, got).entries()) {
          if (UNSENT.has(status)) this.#attempts.refused(`${paying[position]}`);
          if (FINAL.has(status)) this.#attempts.used(`${paying[position]}`);
        }
        return got;
      },
      serves,
      ({ status, stale }) => stale && status < 500,
      isRejection,
    );
    return jsonOf(reply, (height) => this.#told(height));
  }
}
