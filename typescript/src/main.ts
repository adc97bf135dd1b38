#!/usr/bin/env node
import { existsSync, readFileSync } from "node:fs";
import { dirname, join } from "node:path";
import { parseArgs } from "node:util";
import { stringify } from "lossless-json";
import { parseGenesis, Verifier } from "./index.js";

const USAGE = "usage: meridian-verify FILE --genesis GENESIS [--epochs EPOCHS]";

/** UTF-8, unless a byte order mark says UTF-16, as PowerShell writes it. */
function readText(file: string): string {
  const bytes = readFileSync(file);
  const encodings: Record<string, string> = { fffe: "utf-16le", feff: "utf-16be" };
  return new TextDecoder(encodings[bytes.toString("hex", 0, 2)] ?? "utf-8").decode(bytes);
}

function run(): string {
  const options = { genesis: { type: "string" }, epochs: { type: "string" }, help: { type: "boolean" } } as const;
  const { values, positionals } = parseArgs({ options, allowPositionals: true });
  if (values.help) return `${USAGE}\nChecks a receipt, balance proof or misbehaviour proof, and prints what it proves.`;
  const [file, ...others] = positionals;
  if (!file || others.length > 0 || !values.genesis) throw new Error(USAGE);
  const genesis = parseGenesis(readText(values.genesis));
  const verifier = new Verifier(genesis);
  // A restart ceremony leaves this beside the genesis, so that no voided proof passes there.
  const restarts = join(dirname(values.genesis), "restarts.json");
  if (existsSync(restarts)) verifier.follow(readText(restarts));
  if (values.epochs) verifier.follow(readText(values.epochs));
  const proven = verifier.verify(readText(file));
  return `${stringify({ ledger: genesis.hash.toString("hex"), ...proven }, null, 2)}`;
}

try {
  console.log(run());
} catch (failure) {
  console.error(`meridian-verify: ${failure instanceof Error ? failure.message : failure}`);
  process.exitCode = 1;
}
