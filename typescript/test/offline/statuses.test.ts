import assert from "node:assert/strict";
import { test } from "node:test";
import { Gateway } from "../../src/index.js";
import { genesis } from "../vectors.js";

const entry = (status: string, code: string, ...notes: string[]) =>
  `<TxInfAndSts><TxSts>${status}</TxSts><StsRsnInf>${code && `<Rsn><Cd>${code}</Cd></Rsn>`}${notes
    .map((note) => `<AddtlInf>${note}</AddtlInf>`)
    .join("")}</StsRsnInf></TxInfAndSts>`;

test("what has paid is a case of its own, and neither a rejection nor final", async (t) => {
  const own = "this id has already applied at 22/0; do not pay it again";
  const report = [
    entry("RJCT", "AM05", "id_reused", own),
    entry("PDNG", "", "possible_duplicate", "one like it has paid this amount at 23/1, under another id"),
    entry("RJCT", "AG03", "settled_elsewhere", "its UETR has paid at 24/2; do not pay it again"),
    entry("PDNG", "", "message_not_saved", own),
    entry("RJCT", "AM04", "insufficient_funds"),
  ];
  t.mock.method(globalThis, "fetch", async () => new Response(report.join("")));
  const gateway = new Gateway({ url: "http://a.invalid", token: "token", bank: "B001", genesis });

  const { statuses, isFinal } = await gateway.messages.send("<payments/>");

  assert.equal(isFinal, false);
  assert.deepEqual(
    statuses.map(({ status, code, paidAt }) => [status, code, paidAt]),
    [
      ["PDNG", "ALREADY_PAID", { height: 22n, index: 0n }],
      ["PDNG", "ALREADY_PAID", { height: 23n, index: 1n }],
      ["PDNG", "ALREADY_PAID", { height: 24n, index: 2n }],
      ["PDNG", undefined, { height: 22n, index: 0n }],
      ["RJCT", "AM04", undefined],
    ],
  );
});
