import assert from "node:assert/strict";
import { spawnSync } from "node:child_process";
import { mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { vector } from "../vectors.js";

const command = fileURLToPath(new URL("../../src/main.js", import.meta.url));

test("the command follows the restarts that lie beside the genesis, and heeds a byte order mark", (context) => {
  const folder = mkdtempSync(join(tmpdir(), "meridian-"));
  context.after(() => rmSync(folder, { recursive: true }));
  const save = (name: string, text: string | Buffer) => writeFileSync(join(folder, name), text);
  const verify = () =>
    spawnSync(process.execPath, [command, "receipt.json", "--genesis", "genesis.json"], { cwd: folder }).status;
  const receipt = JSON.parse(vector("valid/after-restart.json"));
  save("genesis.json", vector("genesis.json"));
  save("receipt.json", JSON.stringify({ ...receipt, handovers: [] }));
  assert.equal(verify(), 1);

  const { ledger, handovers } = receipt;
  save("restarts.json", JSON.stringify({ format: "meridian-epochs/1", ledger, handovers }));
  assert.equal(verify(), 0);

  const marked = `\uFEFF${vector("valid/after-restart.json")}`;
  for (const bytes of [Buffer.from(marked), Buffer.from(marked, "utf16le"), Buffer.from(marked, "utf16le").swap16()]) {
    save("receipt.json", bytes);
    assert.equal(verify(), 0);
  }
});
