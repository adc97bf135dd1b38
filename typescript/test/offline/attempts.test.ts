import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { type TestContext, test } from "node:test";
import { Attempts } from "../../src/gateway/attempts.js";
import { Gateway } from "../../src/index.js";
import { genesis, repository, vector } from "../vectors.js";

const transfer = { id: "01234567-89ab-4cde-8000-00000000003b", from: "B001-1", to: "B002-2", amount: "0.01" };

const cases = readFileSync(new URL("client/src/test/resources/meridian/client/attempts.csv", repository), "utf8")
  .split("\n")
  .filter((line) => /^\w/.test(line))
  .map((line) => line.split(","));

const calls = {
  pay: async (gateway: Gateway) => (await gateway.pay([transfer]))[0],
  send: async (gateway: Gateway) => (await gateway.send([transfer]))[0],
  cancel: (gateway: Gateway) => gateway.cancel(transfer.id.toUpperCase()),
};

const newGateway = () => new Gateway({ url: "http://gateway.invalid", token: "token", bank: "B001", genesis });

function answerWith(t: TestContext, ending: string): void {
  t.mock.restoreAll();
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (ending === "lost") throw new TypeError("fetch failed");
    if (ending === "proxy") return new Response("<html>Request Timeout</html>", { status: 408 });
    if (ending === "shed") return new Response(`{"error": "overloaded", "message": ""}`, { status: 429 });
    const isCertified = ["applied", "declined", "cancelled"].includes(ending);
    const place = `"height": 2, "index": 0, "replayed": false, "certificate": "commit"`;
    const rest = isCertified ? `${place}, "receipt": ${vector("valid/transfer.json")}` : `"reason": "overloaded"`;
    const outcome = `{"status": "${ending}", ${rest}}`;
    if (!url.includes("/cancel")) return new Response(`[${outcome}]`);
    const codes: Record<string, number> = { pending: 202, refused: 503, unknown: 429, conflict: 409, expired: 410 };
    return new Response(outcome, { status: codes[ending] ?? 200 });
  });
}

for (const [endings = "", isTurnedAway] of cases) {
  test(`after ${endings}, it is ${isTurnedAway} that the id was turned away`, async (t) => {
    for (const [earlierName, earlier] of Object.entries(calls)) {
      for (const [lastName, last] of Object.entries(calls)) {
        const gateway = newGateway();
        const all = endings.split(" ");
        for (const ending of all.slice(0, -1)) {
          answerWith(t, ending);
          if (ending === "lost") await assert.rejects(earlier(gateway));
          else await earlier(gateway);
        }
        answerWith(t, `${all.at(-1)}`);
        const status = (await last(gateway))?.status;
        assert.equal(`${status === "refused" || status === "unknown"}`, isTurnedAway, `${earlierName}, ${lastName}`);
      }
    }
  });
}

test("an attempt that a proxy has answered may have been sent", async (t) => {
  const gateway = newGateway();
  answerWith(t, "proxy");
  await assert.rejects(calls.pay(gateway), { code: "http_408" });
  answerWith(t, "shed");
  assert.equal((await calls.pay(gateway))?.status, "pending");
});

test("no paid id is forgotten, however many follow it", () => {
  const attempts = new Attempts();
  const ids = Array.from({ length: 200_000 }, (_, number) => `paid ${number}`);
  for (const id of ids) attempts.used(id);
  assert.ok(ids.every((id) => attempts.mayBeUsed(id)));
  assert.ok(!ids.some((id) => attempts.mayBeUsed(`un${id}`)));
});
