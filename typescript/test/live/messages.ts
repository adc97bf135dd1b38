import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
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
  await assert.rejects(payee.statement(1n), { code: "day_not_closed" });
}
