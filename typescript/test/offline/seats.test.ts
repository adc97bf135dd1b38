import assert from "node:assert/strict";
import { test } from "node:test";
import { acrossSites } from "../../src/ledger/seats.js";

const seated = (listed: string) =>
  acrossSites([...listed].map((site) => ({ site })))
    .map(({ site }) => site)
    .join("");

test("founding seats cross sites as the nodes order them", () => {
  assert.equal(seated("aaabbbcccddee"), "abcadabecbcde");
  assert.equal(seated("abcabca"), "abcabac");
  assert.equal(seated("aaaaabc"), "abacaaa");
});
