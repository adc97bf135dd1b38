import assert from "node:assert/strict";
import { test } from "node:test";
import { parseGenesis, Unproven, verify, verifyEarlyCertificate } from "../../src/index.js";
import { genesis, vector, vectorsIn } from "../vectors.js";

for (const folder of ["", "2/", "3/", "4/", "5/", "resized/", "participants/"]) {
  const genesis = parseGenesis(vector(`${folder}genesis.json`));
  for (const name of vectorsIn(`${folder}valid`)) {
    test(`${name} proves its claims, and no longer does with any field changed or missing`, () => {
      const file = JSON.parse(vector(name));
      const proven = verify(vector(name), genesis);
      assert.equal(proven.format, file.format);
      for (const [field, value] of Object.entries(file).filter(([field]) => field !== "summary")) {
        for (const changed of [undefined, typeof value === "number" ? value + 1 : `${value}00`]) {
          assert.throws(() => verify(JSON.stringify({ ...file, [field]: changed }), genesis), Unproven, field);
        }
      }
    });
  }

  for (const name of vectorsIn(`${folder}invalid`)) {
    test(`${name} is refused`, () => assert.throws(() => verify(vector(name), genesis), Unproven));
  }
}

for (const [name, field] of [
  ["transfer", "proof"],
  ["balance-held", "proof"],
  ["through-history", "earlier"],
] as const) {
  test(`a change anywhere in the ${field} of ${name} is noticed`, () => {
    const file = JSON.parse(vector(`valid/${name}.json`));
    const bytes = Buffer.from(file[field], "hex");
    // Seven is below the length of a hash or a u64, and keeps the test short.
    for (let position = 0; position < bytes.length; position += 7) {
      const changed = Buffer.from(bytes.map((byte, at) => (at === position ? byte ^ 1 : byte))).toString("hex");
      assert.throws(() => verify(JSON.stringify({ ...file, [field]: changed }), genesis), Unproven, `byte ${position}`);
    }
  });
}

test("an early certificate takes five locked OUTCOMEs or six voted ones", () => {
  const { handovers, valid, invalid } = JSON.parse(vector("2/early-certificates.json"));
  const bytes = (hex: unknown) => Buffer.from(`${hex}`, "hex");
  const open = (hex: unknown) =>
    verifyEarlyCertificate(bytes(hex), handovers.map(bytes), parseGenesis(vector("2/genesis.json")));
  for (const grade of ["locked", "voted"]) assert.equal(open(valid[grade]).grade, grade);
  for (const [name, hex] of Object.entries(invalid)) assert.throws(() => open(hex), Unproven, name);
});

test("an amount above 2^53 minor units is exact", () => {
  const proven = verify(vector("valid/issue.json"), genesis);
  assert.equal("amount" in proven && proven.amount, "11529215046068469.76");
});

test("a claim cannot hide behind a repeated field", () => {
  const repeated = vector("valid/transfer.json").replace("{", '{"amount": "999.00",');
  assert.throws(() => verify(repeated, genesis), Unproven);
});

test("a genesis with another voting key is refused", () => {
  const changed = vector("genesis.json").replace(/("voting_key" : ")../, "$100");
  assert.throws(() => parseGenesis(changed), /does not match its hash/);
});
