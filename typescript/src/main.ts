#!/usr/bin/env node
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { parseArgs } from "node:util";
import { stringify } from "lossless-json";
import { parseGenesis, Verifier } from "./index.js";

const USAGE = "usage: meridian-verify FILE --genesis GENESIS [--epochs EPOCHS]";

function run(): string {
  const options = { genesis: { type: "string" }, epochs: { type: "string" }, help: { type: "boolean" } } as const;
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  if (values.help) return `${USAGE}\nChecks a receipt, balance proof or misbehaviour proof, and prints what it proves.`;
  const [file, ...others] = positionals;
  if (!file || others.length > 0 || !values.genesis) throw new Error(USAGE);
  const genesis = parseGenesis(readFileSync(values.genesis, "utf8"));
  const verifier = new Verifier(genesis);
  // A restart ceremony leaves this beside the genesis, so that no voided proof passes there.
  const restarts = join(dirname(values.genesis), "restarts.json");
  if (existsSync(restarts)) verifier.follow(readFileSync(restarts, "utf8"));
  if (values.epochs) verifier.follow(readFileSync(values.epochs, "utf8"));
  const proven = verifier.verify(readFileSync(file, "utf8"));
  return `${stringify({ ledger: genesis.hash.toString("hex"), ...proven }, null, 2)}`;
}

try {
  console.log(run());
} catch (failure) {
  console.error(`meridian-verify: ${failure instanceof Error ? failure.message : failure}`);
  process.exitCode = 1;
}
