import assert from "node:assert/strict";
import { test } from "node:test";
import { Gateway } from "../../src/index.js";
import { genesis } from "../vectors.js";

test("what is pending at a gateway that is cut off is asked of the other", async (t) => {
  const paid = `{"type": "pacs.002", "from": "B002", "ref": "r", "xml": "", "id": "i", "status": "ACSC"}`;
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (url.startsWith("http://cut")) return new Response(`{"status": "pending"}`, { status: 202 });
    return new Response(url.includes("/inbox/") ? paid : `{"status": "delivered"}`);
  });
  const options = { url: ["http://cut.invalid", "http://well.invalid"], token: "token", bank: "B001", genesis };

  assert.equal((await new Gateway(options).messages.outcome({ ticket: "ticket" }))?.status, "ACSC");
  assert.equal((await new Gateway(options).messages.send("<recall/>")).isFinal, true);
});

test("every silent gateway is tried within a message's timeout, so that their graces do not add up", async (t) => {
  const signals: AbortSignal[] = [];
  let triedLate = 0;
  t.mock.method(globalThis, "fetch", (_: string, { signal }: { signal: AbortSignal }) => {
    if (signals.some(({ aborted }) => aborted)) triedLate++;
    signals.push(signal);
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const start = performance.now();
  let ms = 0;
  t.mock.method(performance, "now", () => start + ms);
  const url = ["http://a.invalid", "http://b.invalid", "http://c.invalid"];
  const gateway = new Gateway({ url, token: "token", bank: "B001", genesis, timeoutMs: 300 });

  let threw = false;
  gateway.messages.send("<recall/>").catch(() => {
    threw = true;
  });
  while (ms < 1400) {
    ms += 10;
    t.mock.timers.tick(10);
    await new Promise(setImmediate);
  }

  assert.deepEqual([threw, signals.length, triedLate], [true, 3, 0]);
});

test("a search that is incomplete gives the rows that there are, and then says so", async (t) => {
  const row = { direction: "sent", id: "i", ref: "r", status: "ACSC", next: "debit", time: "", has_text: false };
  t.mock.method(globalThis, "fetch", async () => Response.json({ payments: [row], complete: false }));
  const rows = new Gateway({ url: "http://a.invalid", token: "token", bank: "B001", genesis }).messages.find();

  assert.equal((await rows.next()).value?.id, "i");
  await assert.rejects(rows.next(), { code: "incomplete" });
});

test("each attempt to sign off names the state that it changes", async (t) => {
  const posted: (string | null)[] = [];
  t.mock.method(globalThis, "fetch", async (url: string, { method }: RequestInit) => {
    if (method === "GET") return Response.json({ signed_off: false, changes: 4 });
    posted.push(new URL(url).searchParams.get("changes"));
    if (posted.length === 1) throw new TypeError("fetch failed");
    return Response.json({ signed_off: true });
  });
  const url = ["http://a.invalid", "http://b.invalid"];

  await new Gateway({ url, token: "token", bank: "B001", genesis }).signOff();

  assert.deepEqual(posted, ["4", "4"]);
});
