import assert from "node:assert/strict";
import { test } from "node:test";
import { settles, type Transfer } from "../../src/gateway/transfer.js";

test("a deadline that was given as a number is the receipt's deadline", () => {
  const terms = { id: "x", from: "B01-1", to: "B02-1", amount: "1.00" };
  const receipt = { ...terms, kind: "transfer", deadline_ms: 5n } as Parameters<typeof settles>[0];
  assert.ok(settles(receipt, { ...terms, deadline_ms: 5 } as unknown as Transfer));
  assert.ok(!settles(receipt, { ...terms, deadline_ms: 6n }));
});
