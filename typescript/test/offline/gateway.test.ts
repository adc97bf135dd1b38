import assert from "node:assert/strict";
import { beforeEach, type TestContext, test } from "node:test";
import { floorOf } from "../../src/gateway/floor.js";
import { Gateway, type GatewayOptions, verify } from "../../src/index.js";
import { genesis, vector } from "../vectors.js";

const transfer = { id: "01234567-89ab-4cde-8000-00000000003b", from: "B001-1", to: "B002-2", amount: "0.01" };
const applied = (receipt: string) => `[{"status": "applied", "receipt": ${receipt}}]`;

const refused = `[{"status": "refused", "reason": "no_quorum", "scope": "attempt"}]`;

beforeEach(() => {
  Object.assign(floorOf(genesis), { height: 0n, told: 0n });
});

function gatewaySaying(t: TestContext, answers: string[], options: Partial<GatewayOptions> = {}): Gateway {
  t.mock.method(globalThis, "fetch", async () => new Response(answers.shift()));
  return new Gateway({ url: "http://gateway.invalid", token: "token", bank: "B001", genesis, ...options });
}

test("an outcome comes from the receipt, whatever the gateway says beside it", async (t) => {
  const gateway = gatewaySaying(t, [applied(vector("valid/declined.json"))]);
  const [outcome] = await gateway.pay([{ ...transfer, id: "01234567-89AB-4CDE-8000-000000000066", amount: "10000" }]);
  assert.equal(outcome?.status, "declined");
});

test("a receipt that did not come with its outcome is fetched", async (t) => {
  const gateway = gatewaySaying(t, [applied("null"), vector("valid/transfer.json")]);
  assert.equal((await gateway.pay([transfer]))[0]?.status, "applied");
  assert.equal(gateway.height, 2n);
});

test("handovers that were checked are not asked for again, and the file to keep still has them", async (t) => {
  const [id, whole] = ["01234567-89ab-4cde-8000-000000000076", vector("valid/third-epoch.json")];
  const short = JSON.stringify({ ...JSON.parse(whole), handovers: [] });
  await assert.rejects(gatewaySaying(t, [short]).receipt(id), /no handover leads/);
  const gateway = gatewaySaying(t, [whole]);
  await gateway.receipt(id);
  const fetched = t.mock.method(globalThis, "fetch", async (_: string) => new Response(short));
  const { file } = await gateway.receipt(id);
  assert.match(`${fetched.mock.calls[0]?.arguments[0]}`, /known_epoch=3&/);
  assert.deepEqual(JSON.parse(file), JSON.parse(whole));
  assert.equal(verify(file, genesis).format, "meridian-receipt/1");
});

test("a true receipt for another payment is refused", async (t) => {
  const others = [{ amount: "0.10" }, { to: "B002-20" }, { reference: "00" }, { id: crypto.randomUUID() }];
  for (const other of others) {
    const gateway = gatewaySaying(t, [applied(vector("valid/transfer.json"))]);
    await assert.rejects(gateway.pay([{ ...transfer, ...other }]), /other terms|receipt is for/);
  }
});

test("another bank's cancel of the same id is refused", async (t) => {
  const gateway = gatewaySaying(t, [vector("valid/cancel.json")], { bank: "B002" });
  await assert.rejects(gateway.receipt("01234567-89ab-4cde-8000-000000000075"), /of B001/);
});

test("a balance of another account, or below a height already seen, is refused", async (t) => {
  const balance = `{"proof": ${vector("valid/balance-held.json")}}`;
  const gateway = gatewaySaying(t, [balance, balance, vector("valid/third-epoch.json"), balance]);
  await assert.rejects(gateway.balance("B001-2"), /is for B001-1/);
  assert.equal((await gateway.balance("B001-1")).height, 15n);
  await gateway.receipt("01234567-89ab-4cde-8000-000000000076");
  await assert.rejects(gateway.balance("B001-1"), /below 25/);
});

test("a transfer is refused only if every attempt was", async (t) => {
  const pending = `[{"status": "pending", "reason": "timeout"}]`;
  const gateway = gatewaySaying(t, [refused, refused, pending, refused, applied(vector("valid/transfer.json"))]);
  const statuses = [];
  for (let attempt = 0; attempt < 5; attempt++) statuses.push((await gateway.pay([transfer]))[0]?.status);
  assert.deepEqual(statuses, ["refused", "refused", "pending", "pending", "applied"]);
});

test("an early answer names its certificate, and is the floor of this bank's reads alone", async (t) => {
  const told = `[{"status": "applied", "height": 30, "index": 0, "replayed": false, "certificate": "voted"}]`;
  const gateway = gatewaySaying(t, [told, `{"proof": ${vector("valid/balance-held.json")}}`]);
  const [outcome] = await gateway.send([transfer]);
  assert.equal(outcome && "certificate" in outcome && outcome.certificate, "voted");
  await assert.rejects(gateway.balance("B001-1"), /below 30/);
  assert.equal(floorOf(genesis).height, 0n);
});

test("a call goes on to the next gateway, whose refusal does not speak for the lost attempt", async (t) => {
  const asked: string[] = [];
  t.mock.method(globalThis, "fetch", async (url: string) => {
    asked.push(new URL(url).host);
    if (url.includes("first")) throw new TypeError("fetch failed");
    return new Response(refused);
  });
  const url = ["http://first.invalid", "http://second.invalid"];
  const gateway = new Gateway({ url, token: "token", bank: "B001", genesis });
  assert.equal((await gateway.pay([transfer]))[0]?.status, "pending");
  assert.equal((await gateway.pay([{ ...transfer, id: crypto.randomUUID() }]))[0]?.status, "refused");
  assert.deepEqual(asked, ["first.invalid", "second.invalid", "second.invalid"]);
});

test("a height seen at one bank is the floor at every other", async (t) => {
  await gatewaySaying(t, [vector("valid/third-epoch.json")]).receipt("01234567-89ab-4cde-8000-000000000076");
  const other = new Gateway({ url: "http://other.invalid", token: "token", bank: "B002", genesis: { ...genesis } });
  const fetched = t.mock.method(globalThis, "fetch", async (_: string) => new Response("{}"));
  await assert.rejects(other.balance("B002-1"));
  assert.match(`${fetched.mock.calls[0]?.arguments[0]}`, /min_height=25&/);
});

test("a height that one bank was only told has a quorum confirm the reads of every other", async (t) => {
  const told = `[{"status": "applied", "height": 30, "index": 0, "replayed": false, "certificate": "voted"}]`;
  await gatewaySaying(t, [told]).send([transfer]);
  const other = new Gateway({ url: "http://other.invalid", token: "token", bank: "B002", genesis, minHeight: 5n });
  const fetched = t.mock.method(globalThis, "fetch", async (_: string) => new Response("{}"));
  await assert.rejects(other.balance("B002-1"));
  assert.match(`${fetched.mock.calls[0]?.arguments[0]}`, /min_height=5&own_floor=false&/);
  assert.equal(other.height, 30n);
});

test("the height of any answer is a floor, also that of a 404", async (t) => {
  const unused = `{"error": "unknown_id", "message": "unused", "as_of": 40}`;
  const gateway = gatewaySaying(t, [unused, `{"proof": ${vector("valid/balance-held.json")}}`]);
  await assert.rejects(gateway.receipt(transfer.id), /unknown_id/);
  await assert.rejects(gateway.balance("B001-1"), /below 40/);
});

test("a gateway that cannot know an id's fate is not taken to have refused the id", async (t) => {
  const unknown = `[{"status": "unknown", "reason": "no_quorum", "scope": "attempt"}]`;
  const gateway = gatewaySaying(t, [unknown]);
  assert.equal((await gateway.pay([transfer]))[0]?.status, "unknown");
});

test("the receipt of an open id is no false answer", async (t) => {
  const gateway = gatewaySaying(t, [`{"status": "pending", "reason": null, "as_of": 3}`]);
  await assert.rejects(gateway.receipt(transfer.id), { name: "GatewayError", code: "pending" });
});

test("a partly paid array and a cancel go on from a gateway that is cut off", async (t) => {
  const told = `{"status": "applied", "height": 3, "index": 0, "replayed": true, "certificate": "commit"}`;
  t.mock.method(globalThis, "fetch", async (url: string) => {
    const isCut = url.includes("first.invalid");
    if (!url.includes("cancel")) return new Response(`[${told}, ${isCut ? refused.slice(1, -1) : told}]`);
    return new Response(`{"status": "pending", "reason": "${isCut ? "not_the_writer" : "timeout"}"}`, { status: 202 });
  });
  const options = { url: ["http://first.invalid", "http://second.invalid"], token: "token", bank: "B001", genesis };
  const outcomes = await new Gateway(options).send([transfer, { ...transfer, id: crypto.randomUUID() }]);
  assert.equal(outcomes[1]?.status, "applied");
  assert.deepEqual(await new Gateway(options).cancel(transfer.id), { status: "pending", reason: "timeout" });
});

test("what both gateways refuse is refused", async (t) => {
  const gateway = gatewaySaying(t, [refused, refused], { url: ["http://a.invalid", "http://b.invalid"] });
  assert.equal((await gateway.send([transfer]))[0]?.status, "refused");
});

test("a call at a frozen gateway ends by a timer that the client itself holds", async (t) => {
  const gateway = gatewaySaying(t, [], { timeoutMs: 1000 });
  const signals: AbortSignal[] = [];
  t.mock.method(globalThis, "fetch", (_: string, { signal }: { signal: AbortSignal }) => {
    signals.push(signal);
    return new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  });
  t.mock.timers.enable({ apis: ["setTimeout"] });

  const call = gateway.send([transfer]);
  t.mock.timers.tick(2000);

  assert.equal(signals[0]?.aborted, true);
  await assert.rejects(call, { name: "TimeoutError" });
});

test("the requests of one call share its timeout", async (t) => {
  const gateway = gatewaySaying(t, [], { timeoutMs: 5000 });
  const answers = [applied("null"), vector("valid/transfer.json")];
  const allowed: (string | null)[] = [];
  let now = 0;
  t.mock.method(performance, "now", () => now);
  t.mock.method(globalThis, "fetch", async (url: string) => {
    allowed.push(new URL(url).searchParams.get("timeout_ms"));
    now += 3000;
    return new Response(answers.shift());
  });

  await gateway.pay([transfer]);

  assert.deepEqual(allowed, ["5000", "2000"]);
});

test("the other gateway's 401 neither ends a call that is under way nor draws the next", async (t) => {
  const gateway = gatewaySaying(t, [], { url: ["http://a.invalid", "http://b.invalid"] });
  const asked: string[] = [];
  let hasRejected = () => {};
  const rejected = new Promise<void>((resolve) => {
    hasRejected = resolve;
  });
  t.mock.method(globalThis, "fetch", async (url: string) => {
    asked.push(new URL(url).host);
    if (url.startsWith("http://b")) {
      setTimeout(hasRejected, 20);
      return new Response(`{"error": "unauthorized", "message": ""}`, { status: 401 });
    }
    await rejected;
    return new Response(applied(vector("valid/transfer.json")));
  });

  assert.equal((await gateway.pay([transfer]))[0]?.status, "applied");
  await gateway.pay([transfer]);
  assert.deepEqual(asked.slice(0, 3), ["a.invalid", "b.invalid", "a.invalid"]);
});

test("a receipt that did not come is fetched at its outcome's height or above", async (t) => {
  const gateway = gatewaySaying(t, []);
  const answers = [`[{"status": "applied", "height": 2, "receipt": null}]`, vector("valid/transfer.json")];
  const fetched = t.mock.method(globalThis, "fetch", async (_: string) => new Response(answers.shift()));

  await gateway.pay([transfer]);

  assert.match(`${fetched.mock.calls[1]?.arguments[0]}`, /min_height=2&/);
});

test("the program goes on while many receipts are checked", async (t) => {
  const many = Array.from({ length: 100 }, () => transfer);
  const outcome = applied(vector("valid/transfer.json")).slice(1, -1);
  const gateway = gatewaySaying(t, [`[${many.map(() => outcome).join()}]`]);
  let seenHeight = 0n;
  const watching = setInterval(() => {
    seenHeight = gateway.height;
  }, 1);

  await gateway.pay(many).finally(() => clearInterval(watching));

  assert.equal(seenHeight, 2n);
});

test("the other gateway's 401 does not hide that an attempt may have paid", async (t) => {
  const gateway = gatewaySaying(t, [], { url: ["http://a.invalid", "http://b.invalid"] });
  let failure: Error = new DOMException("frozen", "TimeoutError");
  t.mock.method(globalThis, "fetch", async (url: string) => {
    if (url.startsWith("http://a")) throw failure;
    return new Response(`{"error": "unauthorized", "message": ""}`, { status: 401 });
  });

  await assert.rejects(gateway.send([transfer]), { name: "TimeoutError" });
  failure = new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } });
  await assert.rejects(gateway.send([transfer]), { code: "unauthorized" });
});

test("a stale read is taken only if the other gateway has no better", async (t) => {
  const gateway = gatewaySaying(t, [], { url: ["http://a.invalid", "http://b.invalid"] });
  const asked: string[] = [];
  t.mock.method(globalThis, "fetch", async (url: string) => {
    asked.push(new URL(url).host);
    if (asked.length === 2) return new Response(`{"error": "starting", "message": ""}`, { status: 503 });
    const headers: Record<string, string> = url.includes("a.invalid") ? { "meridian-stale": "true" } : {};
    return new Response(`{"proof": ${vector("valid/balance-held.json")}}`, { headers });
  });

  for (let read = 0; read < 3; read++) await gateway.balance("B001-1");
  assert.deepEqual(asked.map((host) => host[0]).join(""), "ababb");
});

test("a proxy's error page is an error to retry, and not a false proof", async (t) => {
  const gateway = gatewaySaying(t, []);
  t.mock.method(globalThis, "fetch", async () => new Response("<html>Bad Gateway</html>", { status: 502 }));
  await assert.rejects(gateway.send([transfer]), { name: "GatewayError", code: "http_502" });
});

test("a refusal says that its id is unused only if the gateway does", async (t) => {
  const gateway = gatewaySaying(t, [refused, `[{"status": "refused", "reason": "overloaded", "unused": true}]`]);
  assert.deepEqual(await gateway.send([transfer]), [{ status: "refused", reason: "no_quorum" }]);
  assert.deepEqual(await gateway.send([transfer]), [{ status: "refused", reason: "overloaded", unused: true }]);
});

test("a request that is turned away unread is refused, unless an earlier attempt is open", async (t) => {
  const gateway = gatewaySaying(t, [`[{"status": "pending", "reason": "timeout"}]`]);
  await gateway.send([transfer]);
  const busy = `{"error": "overloaded", "message": "the share is full"}`;
  t.mock.method(globalThis, "fetch", async () => new Response(busy, { status: 429 }));
  const other = { ...transfer, id: crypto.randomUUID() };
  const shed = { status: "refused", reason: "overloaded" };
  const expected = [{ ...shed, status: "pending" }, shed];
  assert.deepEqual(await gateway.send([transfer, other]), expected);
  assert.deepEqual(await gateway.pay([transfer, other]), expected);
  assert.deepEqual(await gateway.cancel(other.id), shed);
});
