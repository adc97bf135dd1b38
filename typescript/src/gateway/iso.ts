import { z } from "zod";
import { shaped } from "../wire/json.js";

const statusSchema = z.object({
  /** The ledger's. It is missing if a verdict or a request names no single payment. */
  id: z.string().optional(),
  status: z.enum(["ACSC", "RJCT", "PDNG"]),
  code: z.string().optional(),
  reason: z.string().optional(),
  /** The salt for the bank that pays, and the offer's `ref` for the other. */
  servicerRef: z.string().optional(),
  height: z.bigint().optional(),
  /** As the payee's bank signed it, in Base64. Only the call that heard it has it. */
  verdict: z.string().optional(),
});

/** What a pacs.002 says of one transaction. `ACSC` and `RJCT` are final. */
export type PaymentStatus = z.output<typeof statusSchema>;

/** Reads only a gateway's own pacs.002, which has no prefixes, and only fields that hold no text of a user's. */
export function statusesIn(report: string): PaymentStatus[] {
  return report
    .split("<TxInfAndSts>")
    .slice(1)
    .map((part) => {
      const field = (name: string) => new RegExp(`<${name}>([^<]*)<`).exec(part)?.[1];
      const height = field("ClrSysRef")?.split("/")[0];
      return shaped(statusSchema, {
        id: field("StsId")?.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
        status: field("TxSts"),
        code: field("Cd"),
        reason: field("AddtlInf"),
        servicerRef: field("AcctSvcrRef"),
        height: height === undefined ? undefined : BigInt(height),
        verdict: field("Vrdct"),
      });
    });
}

const escaped = (text: string) => text.replace(/[<>&"]/g, (sign) => `&#${sign.charCodeAt(0)};`);

/** Elements that are nested as in `path`, around XML. */
const within = (path: string, ...xml: string[]) =>
  path.split("/").reduceRight((inner, name) => `<${name}>${inner}</${name}>`, xml.join(""));

const text = (path: string, value: string | undefined) => (value === undefined ? "" : within(path, escaped(value)));

export function verdictOn(ref: string, status: "ACCP" | "RJCT", code?: string, account?: string): string {
  return within(
    "FIToFIPmtStsRpt/TxInfAndSts",
    text("TxSts", status),
    text("StsRsnInf/Rsn/Cd", code),
    text("AcctSvcrRef", ref),
    text("OrgnlTxRef/CdtrAcct/Id/Othr/Id", account),
  );
}

export interface Return {
  /** The `id` of the payment that this bank was credited. */
  originalId: string;
  /** The bank's own name for this return, of up to 35 characters. Under the same one it is paid once. */
  returnId: string;
  /** A decimal string, up to what is left of the payment. */
  amount: string;
  /** Such as `AC04`, or `FOCR` after a recall. */
  code: string;
}

export function returnOf({ originalId, returnId, amount, code }: Return, currency: string): string {
  const header = within(
    "GrpHdr",
    text("MsgId", returnId),
    text("CreDtTm", new Date().toISOString()),
    text("NbOfTxs", "1"),
    text("SttlmInf/SttlmMtd", "CLRG"),
  );
  const transaction = within(
    "TxInf",
    text("RtrId", returnId),
    text("OrgnlUETR", originalId),
    `<RtrdIntrBkSttlmAmt Ccy="${escaped(currency)}">${escaped(amount)}</RtrdIntrBkSttlmAmt>`,
    text("RtrRsnInf/Rsn/Cd", code),
  );
  const message = within("PmtRtr", header, transaction);
  return `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:pacs.004.001.09">${message}</Document>`;
}
