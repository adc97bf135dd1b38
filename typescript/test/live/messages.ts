import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { returnOf } from "../../src/gateway/iso.js";
import type { Gateway, Offer } from "../../src/index.js";

const account = (id: string) => `<Id><Othr><Id>${id}</Id></Othr></Id>`;
const agent = (bank: string) => `<FinInstnId><ClrSysMmbId><MmbId>${bank}</MmbId></ClrSysMmbId></FinInstnId>`;

/** Stamped ahead, so that a slow machine does not race the limit. */
const payment = (uetr: string) => `<FIToFICstmrCdtTrf><GrpHdr><MsgId>M</MsgId>
  <CreDtTm>${new Date(Date.now() + 50_000).toISOString()}</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
  <CdtTrfTxInf><PmtId><EndToEndId>&lt;TxSts>RJCT&lt;</EndToEndId><UETR>${uetr}</UETR></PmtId>
  <IntrBkSttlmAmt Ccy="EUR">12.50</IntrBkSttlmAmt><DbtrAcct>${account("B01-5")}</DbtrAcct>
  <DbtrAgt>${agent("B01")}</DbtrAgt><CdtrAgt>${agent("B07")}</CdtrAgt><CdtrAcct>${account("B07-5")}</CdtrAcct>
  </CdtTrfTxInf></FIToFICstmrCdtTrf>`;

/** B07 rejects one payment of B01's and accepts another, reconciles, and returns a part. */
export async function payByMessage(payer: Gateway, payee: Gateway, verify: (proof: string) => string): Promise<void> {
  const { next: start } = await payee.report();
  const [rejected, accepted] = [randomUUID(), randomUUID()];
  for (const id of [rejected, accepted]) {
    const xml = payment(id);
    const sending = payer.messages.send(xml);
    const expected = id === accepted ? ["ACSC", undefined] : ["RJCT", "AC04"];
    let offer: Offer | undefined;
    for await (const message of payee.messages.inbox()) {
      if (!("id" in message) || message.id !== id) continue;
      if (message.type === "pacs.002") {
        assert.deepEqual([message.status, message.code], expected);
        break;
      }
      assert.equal(message.type, "pacs.008");
      offer = message;
      await (id === accepted ? payee.messages.accept(offer.ref) : payee.messages.reject(offer.ref, "AC04"));
    }
    const [status] = (await sending).statuses;
    assert.ok(status && offer);
    assert.deepEqual([status.id, status.status, status.code], [id, ...expected]);
    assert.match(
      verify(await payer.messages.proofOfSent(xml, status)),
      id === accepted ? /B07 accepted/ : /B07 rejected/,
    );
    assert.ok(verify(`${await payee.messages.proofOfOffer(offer)}`).startsWith(status.status));
  }
  await assert.rejects(payer.messages.send("<a>"), { code: "malformed_message" });

  const credit = (await payee.feed(start)).entries.find((entry) => entry.event === "transfer");
  assert.ok(credit?.event === "transfer" && credit.time_ms);
  assert.deepEqual([credit.id, credit.change], [accepted, "12.50"]);
  assert.equal((await payee.receiptAt(credit)).id, accepted);
  const notification = await payee.report({ format: "camt.054", from: start });
  assert.match(notification.text, new RegExp(`<DtTm>${new Date(Number(credit.time_ms)).toISOString()}.*${accepted}`));
  await assert.rejects(payee.report({ format: "camt.054", from: notification.next }), { code: "no_entries" });

  const given = await payee.messages.giveBack({ originalId: accepted, returnId: "R&1", amount: "5", code: "AC04" });
  assert.equal(given.statuses[0]?.status, "ACSC");
  for await (const message of payer.messages.inbox()) {
    if (message.type !== "pacs.004") continue;
    assert.deepEqual([message.original_id, message.amount], [accepted, "5.00"]);
    break;
  }
  const found = [];
  for await (const row of payer.messages.find({ id: accepted, limit: 1 })) found.push([row.type, row.next]);
  assert.deepEqual(found, [
    ["pacs.004", "credit"],
    ["pacs.008", "debit"],
  ]);
  const steps = new Map<string, string>();
  for await (const page of payee.messages.outcomes()) {
    for (const { id, next } of page.outcomes) steps.set(id, next);
    if (steps.has(accepted) && steps.has(rejected)) break;
  }
  assert.deepEqual([steps.get(accepted), steps.get(rejected)], ["credit", "forget"]);

  const place = `<OrgnlClrSysRef>${credit.height}/${credit.index}</OrgnlClrSysRef>`;
  const tooMuch = returnOf({ originalId: accepted, returnId: "R2", amount: "50", code: "AC04" }, "EUR").replace(
    /<OrgnlUETR>.*<\/OrgnlUETR>/,
    place,
  );
  const [refused] = (await payee.messages.send(tooMuch)).statuses;
  assert.ok(refused);
  assert.match(verify(await payee.messages.proofOfSent(tooMuch, refused)), /^RJCT AM09/);

  const mixed = await payer.messages.send(`<File>${tooMuch}${payment(accepted)}</File>`);
  assert.deepEqual(
    mixed.statuses.map(({ status, reason }) => [status, reason]),
    [
      ["ACSC", undefined],
      ["PDNG", "not_handled"],
    ],
  );

  const corrected = randomUUID().replace(/^(.{14})4/, (_, start) => `${start}8`);
  const pending = payer.messages.send(payment(corrected));
  let offered: Offer | undefined;
  for await (const message of payee.messages.inbox()) {
    if (!("id" in message) || message.id !== corrected) continue;
    if (message.type !== "pacs.008") break;
    offered = message;
    await payer.pay([{ id: corrected, from: "B01-5", to: "B07-5", amount: "11.00" }]);
  }
  assert.ok(offered);
  assert.match(verify(`${await payee.messages.proofOfOffer(offered)}`), /^RJCT AM05/);
  const terms = { originalId: corrected, payer: "B01", returnId: "R3", amount: "11", code: "AC04" };
  assert.doesNotMatch(returnOf(terms, "EUR"), /UETR/);
  assert.equal((await payee.messages.giveBack(terms)).statuses[0]?.status, "ACSC");
  assert.notEqual((await pending).statuses[0]?.status, "ACSC");
  const [reused] = (await payer.messages.send(offered.xml)).statuses;
  assert.ok(reused);
  assert.deepEqual([reused.status, reused.code], ["PDNG", "ALREADY_PAID"]);
  assert.match(verify(await payer.messages.proofOfSent(offered.xml, reused)), /^RJCT AM05/);

  await assert.rejects(payee.statement(1n), { code: "day_not_closed" });
}
