import { setTimeout } from "node:timers/promises";
import { stringify } from "lossless-json";
import { z } from "zod";
import type { Receipt } from "../proof/receipt.js";
import { parseJson, shaped } from "../wire/json.js";
import { check } from "../wire/unproven.js";
import type { Addresses } from "./addresses.js";
import { type Call, GatewayError, jsonOf, type Query, type Reply, request, UNSERVED } from "./http.js";
import { type PaymentStatus, type Return, returnOf, statusesIn, verdictOn } from "./iso.js";
import { foundSchema, type OutcomePage, outcomePageSchema, type PaymentFilters, type PaymentRow } from "./record.js";

const letter = { from: z.string(), ref: z.string(), xml: z.string() };
const payment = { ...letter, id: z.string(), amount: z.string().optional(), account: z.string().optional() };
const ended = { status: z.enum(["ACSC", "RJCT"]), height: z.bigint().optional(), index: z.bigint().optional() };

const offerSchema = z.object({
  ...payment,
  type: z.literal("pacs.008"),
  deadline: z.string(),
  salt: z.string(),
  ticket: z.string(),
});

const outcomeSchema = z.object({
  ...payment,
  ...ended,
  type: z.literal("pacs.002"),
  code: z.string().optional(),
  reason: z.string().optional(),
  /** It was paid with no verdict. Unless an offer had its `ref`, no message comes, so credit its `account`. */
  unasked: z.boolean().optional(),
  /** With the reason `unreadable_message`, what came in place of its message. No seal proves it. Keep it for a person. */
  letter: z.string().optional(),
});

const messageSchema = z.discriminatedUnion("type", [
  offerSchema,
  outcomeSchema,
  z.object({
    ...payment,
    ...ended,
    type: z.enum(["pacs.004", "pacs.009"]),
    salt: z.string(),
    original_id: z.string().optional(),
  }),
  z.object({ ...letter, type: z.enum(["camt.056", "camt.029"]) }),
]);

const pageSchema = z.object({ messages: z.array(messageSchema), ack: z.bigint() });
const deliverySchema = z.object({ status: z.enum(["delivered", "pending"]), reason: z.string().nullish() });

const queueSchema = z.object({
  depth: z.bigint(),
  oldest_ms: z.bigint(),
  held: z.boolean(),
  whole: z.boolean(),
  payments: z.array(
    z.object({
      id: z.string(),
      type: z.enum(["pacs.008", "pacs.009"]),
      to: z.string(),
      account: z.string(),
      amount: z.string(),
      reason: z.string(),
      queued: z.string(),
      due: z.string(),
      deadline: z.string(),
      message_id: z.string().optional(),
      end_to_end_id: z.string().optional(),
      transaction_id: z.string().optional(),
    }),
  ),
  next: z.string().optional(),
});

/** Some of this bank's payments that wait, each with its `reason`. `Gateway.cancel` takes the `id` of one. */
export type QueuePage = z.output<typeof queueSchema>;

/** A payment that waits for this bank's verdict. */
export type Offer = z.output<typeof offerSchema>;

/** The final outcome of one. Credit the customer only on `ACSC`, and once for each `ref`. */
export type OfferOutcome = z.output<typeof outcomeSchema>;

export type InboxMessage = z.output<typeof messageSchema>;

/**
 * The answer to a message. Until it `isFinal`, send the same bytes again. That does not change the code `ALREADY_PAID`, or the
 * reasons `id_expired` and `not_handled`.
 */
export interface Sent {
  isFinal: boolean;
  /** Whether each transaction is final or `queued`. One that is queued goes without being sent again. */
  isTaken: boolean;
  /** One for each transaction, and then a `PDNG` with `not_handled` for each message of another type beside a pacs.008. */
  statuses: PaymentStatus[];
  /** In place of those, for a camt.056 or a camt.029. */
  delivery?: z.output<typeof deliverySchema>;
  /** As the gateway wrote it. */
  text: string;
}

/** What this takes from its `Gateway`. */
export interface Link {
  addresses: Addresses;
  token: string;
  currency: string;
  deadline(): number;
  told(height: bigint): void;
  read(path: string): Promise<unknown>;
  receipt(id: string): Promise<Receipt & { file: string }>;
  checked(receipt: unknown): Receipt & { file: string };
}

interface Polled {
  url: string;
  limit: number;
  reply?: Reply;
}

const POLL_MS = 10_000;
const PAUSE_MS = 250;

/** A payee takes its time, but a frozen gateway must be left well within a payment's limit. */
const SILENCE_MS = 2500;

/** An offer waits until the page before it is worked off, so a page holds only this much of its reader's work. */
const PAGE_MS = 250;
const LEAST_PAGE = 4;
const MOST_PAGE = 256;

function nextLimit(limit: number, taken: number, workMs: number): number {
  const fitting = taken === 0 ? limit : Math.floor((taken * PAGE_MS) / workMs);
  return Math.max(LEAST_PAGE, Math.min(fitting, 2 * limit, MOST_PAGE));
}

const isDenial = ({ status }: Reply) => status === 401 || status === 403;
const isPassing = ({ status }: Reply) => status >= 500 || status === 429 || status === 408;

/** ISO 20022 between this bank and others. */
export class Messages {
  readonly #link: Link;

  constructor(link: Link) {
    this.#link = link;
  }

  /** Posts any message, and waits up to the client's timeout for what becomes of it. */
  async send(xml: string | Uint8Array): Promise<Sent> {
    const reply = await this.#call("POST", "messages", { type: "application/xml", content: xml });
    const { text } = reply;
    if (reply.status !== 200 || text.startsWith("{")) {
      const delivery = shaped(deliverySchema, jsonOf(reply, this.#link.told));
      const isFinal = delivery.status === "delivered";
      return { isFinal, isTaken: isFinal, statuses: [], delivery, text };
    }
    const statuses = statusesIn(text);
    check(statuses.length > 0, "the answer is no status report");
    for (const { height } of statuses) this.#link.told(height ?? 0n);
    const open = statuses.filter(({ status }) => status === "PDNG");
    return { isFinal: open.length === 0, isTaken: open.every(({ reason }) => reason === "queued"), statuses, text };
  }

  /** A page of the payments that wait. Give its `next` as `after` until it has none. */
  async queue(only: { to?: string; id?: string; after?: string } = {}): Promise<QueuePage> {
    return shaped(queueSchema, jsonOf(await this.#call("GET", "queue", undefined, only), this.#link.told));
  }

  /** Lets the payments go on that a restart ceremony holds. First cancel each that you have heard end unpaid. */
  async releaseQueue(): Promise<void> {
    const reply = await this.#call("POST", "queue/release");
    jsonOf(reply, this.#link.told);
    check(reply.status === 200, "the release is not certified yet; try again");
  }

  /** Answers with the payment's status so far. Its outcome comes to the inbox. */
  accept(ref: string, account?: string): Promise<Sent> {
    return this.send(verdictOn(ref, "ACCP", undefined, account));
  }

  reject(ref: string, code: string): Promise<Sent> {
    return this.send(verdictOn(ref, "RJCT", code));
  }

  /** Sends a pacs.004 for all or a part of a payment. */
  giveBack(terms: Return): Promise<Sent> {
    return this.send(returnOf(terms, this.#link.currency));
  }

  /**
   * What other banks send, from all of the bank's gateways and through any outage, until `stop`. A message may come more
   * than once, with the same `type` and `ref`. Store each before you take the next, which may acknowledge it.
   */
  async *inbox(stop?: AbortSignal): AsyncGenerator<InboxMessage> {
    const over = new AbortController();
    const end = () => over.abort();
    stop?.addEventListener("abort", end);
    const { urls } = this.#link.addresses;
    // One gateway may just have yet to load a new token.
    const denying = new Set<string>();
    const poll = async (url: string, ack: bigint, limit: number): Promise<Polled> => {
      while (!over.signal.aborted && !stop?.aborted) {
        const query = { ack: `${ack}`, limit: `${limit}` };
        const call = { method: "GET", path: "inbox", query, until: performance.now() + POLL_MS };
        const reply = await request(url, this.#link.token, call, over.signal).catch(() => undefined);
        if (reply && isDenial(reply)) denying.add(url);
        else denying.delete(url);
        const waitsForToken = denying.has(url) && urls.some((other) => !denying.has(other));
        if (reply && !isPassing(reply) && !waitsForToken) return { url, limit, reply };
        await setTimeout(PAUSE_MS);
      }
      return { url, limit };
    };
    const polls = new Map(urls.map((url) => [url, poll(url, 0n, LEAST_PAGE)]));
    try {
      for (;;) {
        const { url, limit, reply } = await Promise.race(polls.values());
        if (!reply) return;
        const { messages, ack } = shaped(pageSchema, jsonOf(reply, this.#link.told));
        const gotMs = performance.now();
        for (const message of messages) {
          if ("height" in message) this.#link.told(message.height ?? 0n);
          yield message;
        }
        // To the back, so that a busy gateway cannot keep the other's page waiting.
        polls.delete(url);
        polls.set(url, poll(url, ack, nextLimit(limit, messages.length, performance.now() - gotMs)));
      }
    } finally {
      end();
      stop?.removeEventListener("abort", end);
    }
  }

  /**
   * Searches the bank's record of payments, and gives all that fit, the newest first. If rows may be missing, as while one
   * of the bank's gateways is down, it gives those that there are and then throws the `GatewayError` `incomplete`.
   */
  async *find(filters: PaymentFilters = {}): AsyncGenerator<PaymentRow> {
    const given = Object.entries(filters).filter(([, value]) => value !== undefined);
    const query = Object.fromEntries(given.map(([name, value]) => [name, `${value}`]));
    let isComplete = true;
    let page: string | undefined;
    do {
      const reply = await this.#call("GET", "payments", undefined, page === undefined ? query : { ...query, page });
      const found = shaped(foundSchema, jsonOf(reply, this.#link.told));
      isComplete &&= found.complete;
      yield* found.payments;
      page = found.next_page;
    } while (page !== undefined);
    if (!isComplete) throw new GatewayError("incomplete", "a gateway of the bank is down, cut off or still starting");
  }

  /**
   * The final outcomes of payments, both sent and received, from any of the bank's gateways and through any outage, until
   * `stop`. Store each page's `cursor` together with what you book. A page may be empty, and an outcome may come twice.
   *
   * @param cursor that of the last page, or `now`. With none it begins at the oldest outcome that is kept
   */
  async *outcomes(cursor?: string, stop?: AbortSignal): AsyncGenerator<OutcomePage> {
    const { urls } = this.#link.addresses;
    const denying = new Set<string>();
    for (let next = cursor, turn = 0; !stop?.aborted; ) {
      const url = `${urls[turn % urls.length]}`;
      const query: Query = next === undefined ? {} : { cursor: next };
      const call = { method: "GET", path: "outcomes", query, until: performance.now() + SILENCE_MS };
      const reply = await request(url, this.#link.token, call, stop).catch(() => undefined);
      if (reply && isDenial(reply)) denying.add(url);
      else denying.delete(url);
      if (!reply || isPassing(reply) || (denying.has(url) && denying.size < urls.length)) {
        turn++;
        await setTimeout(PAUSE_MS);
        continue;
      }
      const page = shaped(outcomePageSchema, jsonOf(reply, this.#link.told));
      for (const { height } of page.outcomes) this.#link.told(height ?? 0n);
      next = page.cursor;
      yield page;
    }
  }

  /** Undefined while the offer may yet be paid. Never end one by your own clock. */
  async outcome({ ticket }: Pick<Offer, "ticket">): Promise<OfferOutcome | undefined> {
    const reply = await this.#call("GET", `inbox/${encodeURIComponent(ticket)}`);
    if (reply.status === 202) return undefined;
    const outcome = shaped(outcomeSchema, jsonOf(reply, this.#link.told));
    this.#link.told(outcome.height ?? 0n);
    return outcome;
  }

  /** The payee's file for `meridian verify`, with a receipt that has been checked. Undefined while there is no outcome. */
  async proofOfOffer(offer: Offer): Promise<string | undefined> {
    const reply = await this.#call("GET", `inbox/${encodeURIComponent(offer.ticket)}/proof`);
    if (reply.status === 202) return undefined;
    const receipt = this.#link.checked(jsonOf(reply, this.#link.told));
    check(
      receipt.id === offer.id && receipt.bank === offer.from,
      `the receipt is for ${receipt.id} of ${receipt.bank}`,
    );
    const outcome = await this.outcome(offer);
    if (outcome === undefined) return undefined;
    // With no salt, the file claims only that the id went to something else.
    const salt = isSealedWith(receipt, offer) && outcome.reason !== "paid_under_another_ref" ? offer.salt : "";
    return proofFile({ message: offer.xml, salt, receipt: parseJson(receipt.file) });
  }

  /** The payer's, for a final status of a message with one transaction. `meridian message prove` takes a bulk. */
  async proofOfSent(xml: string, sent: PaymentStatus): Promise<string> {
    const { id, status, reason, servicerRef = "", verdict, pointer } = sent;
    check(id !== undefined && (status !== "PDNG" || reason === "id_reused"), "this transaction has no final status");
    const receipt = parseJson((await this.#link.receipt(id)).file);
    const signed = verdict === undefined ? {} : { verdict, roster: await this.#link.read("roster/proof") };
    const pointed = pointer === undefined ? {} : { pointer: parseJson((await this.#link.receipt(pointer)).file) };
    return proofFile({ message: xml, salt: servicerRef, receipt, ...pointed, ...signed });
  }

  #call(method: string, path: string, body?: Call["body"], query: Query = {}): Promise<Reply> {
    const call = { method, path, query, body, until: this.#link.deadline() };
    return this.#link.addresses.call(
      (url, unwanted) => request(url, this.#link.token, call, unwanted),
      // A gateway that is cut off calls everything pending.
      ({ status, text }) =>
        status === 200 && ![...UNSERVED, "unavailable"].some((why) => text.includes(`<AddtlInf>${why}<`)),
      ({ status }) => status < 300,
      (reply) => reply.status >= 400 && !isPassing(reply),
      // Every gateway is tried before the deadline, since an attempt after it would get a grace of its own.
      Math.min(SILENCE_MS, (call.until - performance.now()) / this.#link.addresses.urls.length),
    );
  }
}

/** Compares bytes 2 to 23 of the seal, as the gateway does. A ticket has the seal from its byte 42. */
function isSealedWith(receipt: Receipt, { ticket, amount }: Offer): boolean {
  const mayBeIts = receipt.kind === "cancel" || (receipt.kind === "transfer" && receipt.amount === amount);
  return mayBeIts && receipt.reference?.slice(2 * 2, 2 * 24) === ticket.slice(2 * 44, 2 * 66);
}

const proofFile = (parts: object) => `${stringify({ format: "meridian-payment/1", ...parts }, null, 2)}\n`;
