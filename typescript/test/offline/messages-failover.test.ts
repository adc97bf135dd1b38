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
