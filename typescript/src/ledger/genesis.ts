import { z } from "zod";
import { hashUnder } from "../wire/crypto.js";
import { join, list, optional, text, unsigned } from "../wire/encode.js";
import { hexOf, parseJson, shaped, unsignedOf } from "../wire/json.js";
import { check } from "../wire/unproven.js";
import type { Committee } from "./committee.js";
import { acrossSites } from "./seats.js";

/** The one thing that a verifier trusts. Compare `hash` with the one that the banks published. */
export interface Genesis {
  readonly hash: Buffer;
  readonly currency: string;
  readonly decimals: number;
  readonly banks: readonly string[];
  readonly committee: Committee;
  readonly governors: readonly { name: string; governanceKey: Buffer }[];
}

const ROLES = ["core", "standby", "watcher"] as const;
const key = hexOf(32);
const u64 = unsignedOf(63n);

const nodeSchema = z.strictObject({
  name: z.string(),
  role: z.enum(ROLES),
  address: z.string().regex(/^.+:\d{1,5}$/),
  location: z.string().min(1).optional(),
  identity_key: key,
  voting_key: key.optional(),
});

const bankSchema = z.strictObject({
  name: z.string(),
  bic: z.string().optional(),
  payment_key: key,
  gateway_key: key,
  governance_key: key,
  treasury_key: key.optional(),
  class: z.literal("participant").optional(),
  quotas: z.strictObject({ accounts: u64, holds: u64, bytes_per_day: u64 }).optional(),
  nodes: z.array(nodeSchema),
});

const genesisSchema = z.strictObject({
  format: z.enum(["meridian-genesis/1", "meridian-genesis/2", "meridian-genesis/3"]),
  hash: hexOf(32),
  rules_version: unsignedOf(16n).optional(),
  currency: z.string(),
  decimals: unsignedOf(8n),
  opening: z.strictObject({ accounts: u64, supply_minor_units: u64, digest: hexOf(32) }),
  parameters: z.record(z.string(), u64),
  banks: z.array(bankSchema),
});

/** Reads the text of a `genesis.json`, and refuses one whose content does not match its hash. */
export function parseGenesis(json: string): Genesis {
  const file = shaped(genesisSchema, parseJson(json));
  const banks = file.banks.toSorted((a, b) => (a.name < b.name ? -1 : 1));
  const rules = file.rules_version;
  check((rules === undefined) === (file.format === "meridian-genesis/1"), "rules_version does not fit the format");
  const content = encodeGenesis({ ...file, banks });
  const purpose = file.format.replace("meridian-", "");
  const hash = hashUnder(purpose, rules === undefined ? content : join(unsigned(2, rules), content));
  check(hash.equals(file.hash), "the genesis does not match its hash");
  const listed = banks.flatMap(foundingSeats);
  const seats = rules !== undefined && rules >= 3n ? acrossSites(listed) : listed;
  return {
    hash,
    currency: file.currency,
    decimals: Number(file.decimals),
    banks: banks.map(({ name }) => name),
    governors: banks
      .filter((bank) => bank.class === undefined)
      .map(({ name, governance_key }) => ({ name, governanceKey: governance_key })),
    committee: { epoch: 1n, firstHeight: 1n, members: seats.map(({ member }) => member) },
  };
}

function foundingSeats(bank: z.output<typeof bankSchema>, bankIndex: number) {
  return bank.nodes
    .filter(({ role }) => role === "core")
    .map(({ name, location, voting_key }) => {
      check(voting_key, `${name} has no voting key`);
      return { site: location?.split("/")[0], member: { node: name, bankIndex, bank: bank.name, key: voting_key } };
    });
}

function encodeGenesis({ currency, decimals, opening, parameters, banks }: z.output<typeof genesisSchema>): Buffer {
  const sortedParameters = Object.entries(parameters).sort(([a], [b]) => (a < b ? -1 : 1));
  return join(
    text(currency),
    unsigned(1, decimals),
    unsigned(8, opening.accounts),
    unsigned(8, opening.supply_minor_units),
    opening.digest,
    list(sortedParameters, ([name, value]) => join(text(name), unsigned(8, value))),
    list(banks, encodeBank),
  );
}

function encodeBank(bank: z.output<typeof bankSchema>): Buffer {
  const treasury = bank.treasury_key ? [bank.treasury_key] : [];
  const bic = bank.bic === undefined ? [] : [text(bank.bic)];
  const own = bank.quotas;
  const quotas = own ? [own.accounts, own.holds, own.bytes_per_day].map((quota) => unsigned(8, quota)) : [];
  const flags = unsigned(1, bic.length + 2 * treasury.length + (bank.class ? 4 : 0) + (own ? 8 : 0));
  const keys = [bank.payment_key, bank.gateway_key, bank.governance_key];
  return join(text(bank.name), flags, ...treasury, ...quotas, ...bic, ...keys, list(bank.nodes, encodeNode));
}

function encodeNode(node: z.output<typeof nodeSchema>): Buffer {
  const { name, role, address, location = "", identity_key, voting_key } = node;
  const colon = address.lastIndexOf(":");
  const where = join(text(address.slice(0, colon)), unsigned(2, BigInt(address.slice(colon + 1))));
  return join(text(name), unsigned(1, ROLES.indexOf(role)), identity_key, optional(voting_key), where, text(location));
}
