import assert from "node:assert/strict";
import { test } from "node:test";
import { Gateway } from "../../src/index.js";
import { genesis } from "../vectors.js";

const options = { url: ["http://a.invalid", "http://b.invalid"], token: "token", bank: "B001", genesis };
const recall = { type: "camt.056", from: "B002", ref: "r", xml: "" };
const pageOf = (count: number) => new Response(JSON.stringify({ messages: Array(count).fill(recall), ack: 1 }));
const denial = () => new Response(`{"error": "unauthorized", "message": "the token is wrong"}`, { status: 401 });

test("a gateway that denies the token does not end the reading of the other", async (t) => {
  t.mock.method(globalThis, "fetch", async (url: string) => (url.startsWith("http://a") ? denial() : pageOf(1)));

  let taken = 0;
  for await (const _ of new Gateway(options).messages.inbox()) if (++taken === 5) break;

  assert.equal(taken, 5);
});

test("a token that all deny ends it", async (t) => {
  t.mock.method(globalThis, "fetch", async () => denial());

  await assert.rejects(new Gateway(options).messages.inbox().next(), /the token is wrong/);
});

for (const [workMs, limit] of [
  [0, 256],
  [25, 10],
] as const) {
  test(`a reader that takes ${workMs} ms for a message asks for pages of ${limit}`, async (t) => {
    let ms = 0;
    const limits: number[] = [];
    t.mock.method(performance, "now", () => ms);
    t.mock.method(globalThis, "fetch", async (url: string) => {
      const asked = Number(new URL(url).searchParams.get("limit") ?? 256);
      limits.push(asked);
      return pageOf(asked);
    });

    for await (const _ of new Gateway({ ...options, url: "http://a.invalid" }).messages.inbox()) {
      ms += workMs;
      if (limits.length === 9) break;
    }

    assert.equal(Math.max(...limits), limit);
  });
}
