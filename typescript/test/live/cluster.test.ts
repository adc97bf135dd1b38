import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { mkdirSync, mkdtempSync, readdirSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { after, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { Gateway, isLimit, parseGenesis, verify } from "../../src/index.js";
import { repository } from "../vectors.js";
import { payByMessage } from "./messages.js";

const folder = mkdtempSync(join(tmpdir(), "meridian-"));
const read = (...path: string[]) => readFileSync(join(folder, ...path), "utf8");
const meridian = (...words: string[]) =>
  execFileSync(fileURLToPath(new URL("meridian", repository)), [...words, "--dir", join(folder, "cluster")]);

after(() => {
  meridian("down");
  rmSync(folder, { recursive: true });
});

test("a running cluster's receipts, balances and evidence verify", { timeout: 300_000 }, async (t) => {
  const basePort = process.env.MERIDIAN_BASE_PORT ?? "14000";
  meridian("up", "--accounts", "300", "--standbys", "0", "--watchers", "1", "--drill", "--base-port", basePort);
  const genesis = parseGenesis(read("cluster", "genesis.json"));
  const { url, token, bank } = JSON.parse(read("cluster", "cluster.json")).gateways[0];
  const gateway = new Gateway({ url, token, bank, genesis, timeoutMs: 60_000 });
  const transfer = (amount: string) => ({ id: randomUUID(), from: `${bank}-1`, to: "B07-2", amount });

  const [paid, cancelled] = [{ ...transfer("1250"), reference: "C0FFEE" }, transfer("1.00")];
  assert.equal((await gateway.cancel(cancelled.id)).status, "cancelled");
  const outcomes = await gateway.pay([paid, paid, transfer("9999999.00"), cancelled, transfer("x")]);
  assert.deepEqual(
    outcomes.map(({ status }) => status),
    ["applied", "applied", "declined", "cancelled", "invalid"],
  );
  assert.equal(verify((await gateway.receipt(paid.id)).file, genesis).format, "meridian-receipt/1");
  await assert.rejects(gateway.receipt(randomUUID()), { code: "unknown_id" });
  const balance = await gateway.balance(`${bank}-1`);
  assert.equal("balance" in balance && balance.balance, "98750.00");

  const quick = transfer("1.00");
  const [told] = await gateway.send([quick]);
  const [committed] = await gateway.send([quick], "commit");
  assert.deepEqual(committed, { ...told, replayed: true, certificate: "commit" });
  assert.equal((await gateway.receipt(quick.id)).status, "applied");

  const [hold, terms] = [randomUUID(), [`${bank}-3`, `${bank}-4`, "5.00"]];
  const until = new Date(Date.now() + 3_600_000).toISOString();
  meridian("hold", "place", ...terms, "--until", until, "--reference", "c0de", "--id", hold);
  assert.equal((await gateway.hold(hold)).state, "open");
  meridian("hold", "void", ...terms, "--reference", "c0de", "--hold", hold);
  const { state, decided } = await gateway.hold(hold);
  assert.deepEqual([state, decided?.kind === "void_hold" && decided.reference], ["voided", "c0de"]);

  const approval = ["B07-2", "1.00", "--reference", "01", "--bank", bank, "--receipt", join(folder, "approval.json")];
  meridian("funding", "approve-issue", ...approval);
  assert.ok("signature" in verify(read("approval.json"), genesis));

  const entry = JSON.parse(read("cluster", "cluster.json")).gateways.find(
    (each: { bank: string }) => each.bank === "B07",
  );
  const payee = new Gateway({ url: entry.url, token: entry.token, bank: "B07", genesis, timeoutMs: 60_000 });
  await payByMessage(gateway, payee, (proof) => {
    writeFileSync(join(folder, "proof.json"), proof);
    const words = ["verify", join(folder, "proof.json"), "--genesis", join(folder, "cluster", "genesis.json")];
    return execFileSync(fileURLToPath(new URL("meridian", repository)), words).toString();
  });

  meridian("gateway", "limit", bank, "payments", "--max-per-day", "2.00");
  const [within, over] = await gateway.send([transfer("2.00"), transfer("0.01")]);
  assert.deepEqual([within?.status, over?.status, isLimit(over?.reason)], ["applied", "refused", true]);
  assert.equal((await gateway.limits()).tokens[0]?.used, "2.00");
  const operator = new Gateway({ url, token: read("cluster", "banks", bank, "operate.token").trim(), bank, genesis });
  await assert.rejects(gateway.signOff(), { code: "missing_scope" });
  await operator.signOff();
  await operator.signOn();

  meridian("drill", "core-3", "equivocate");
  const evidence = join(folder, "evidence");
  mkdirSync(evidence);
  while (readdirSync(evidence).length === 0) {
    await setTimeout(500, undefined, { signal: t.signal });
    meridian("evidence", "--out", evidence);
  }
  for (const file of readdirSync(evidence)) {
    const proven = verify(read("evidence", file), genesis);
    assert.equal("culprit" in proven && proven.culprit, "core-3");
  }
});
