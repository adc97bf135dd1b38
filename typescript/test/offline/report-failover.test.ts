import assert from "node:assert/strict";
import { test } from "node:test";
import { Gateway } from "../../src/index.js";
import { genesis } from "../vectors.js";

test("a report that one gateway is silent about is asked of the other while there is time", async (t) => {
  const leftMs: number[] = [];
  t.mock.method(globalThis, "fetch", (url: string, { signal }: { signal: AbortSignal }) => {
    leftMs.push(Number(new URL(url).searchParams.get("timeout_ms")));
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  const start = performance.now();
  let ms = 0;
  t.mock.method(performance, "now", () => start + ms);
  const url = ["http://cut.invalid", "http://well.invalid"];

  new Gateway({ url, token: "token", bank: "B001", genesis, timeoutMs: 3000 }).report().catch(() => {});
  while (ms < 2000) {
    ms += 10;
    t.mock.timers.tick(10);
    await new Promise(setImmediate);
  }

  assert.equal(leftMs.length, 2);
  assert.ok(leftMs.every((left) => left >= 1000));
});
