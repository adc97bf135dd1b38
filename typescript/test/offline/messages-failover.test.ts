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
