import { randomUUID } from "node:crypto";
import { z } from "zod";
import { shaped } from "../wire/json.js";

const statusSchema = z.object({
  /** The ledger's. It is missing if a verdict or a request names no single payment, or a return's is not found yet. */
  id: z.string().optional(),
  status: z.enum(["ACSC", "RJCT", "PDNG"]),
  code: z.string().optional(),
  reason: z.string().optional(),
  /** The salt for the bank that pays, and the offer's `ref` for the other. */
  servicerRef: z.string().optional(),
  height: z.bigint().optional(),
  /** The place of what has paid under this id, or of a transaction like this one. An `ACSC` has none. */
  paidAt: z.object({ height: z.bigint(), index: z.bigint() }).optional(),
  /** As the payee's bank signed it, in Base64. Only the call that heard it has it. */
  verdict: z.string().optional(),
  /** The id of a return's text, if that points to `id`. Its proof needs both. */
  pointer: z.string().optional(),
});

/**
 * What a pacs.002 says of one transaction. `ACSC` and `RJCT` are final. With the code `ALREADY_PAID` its id, or a
 * transaction like it, has paid at `paidAt`. That is `PDNG` whatever the report says, and no resend changes it.
 * Look that payment up before you refund anything or use a new id.
 */
export type PaymentStatus = z.output<typeof statusSchema>;

const PAID_NOTE =
  /<AddtlInf>(?:this id has already applied|one like it has paid this amount|its UETR has paid) at (\d+)\/(\d+)/;

/**
 * Reads only a gateway's own pacs.002, which has no prefixes, and only fields that hold no text of a user's. After the
 * transactions comes a `PDNG` with `not_handled` for each message that was not sent.
 */
export function statusesIn(report: string): PaymentStatus[] {
  return ["TxInfAndSts", "OrgnlGrpInfAndSts"]
    .flatMap((name) => report.match(new RegExp(`<${name}>.*?</${name}>`, "gs")) ?? [])
    .map((part) => {
      const field = (name: string) => new RegExp(`<${name}>([^<]*)<`).exec(part)?.[1];
      const height = field("ClrSysRef")?.split("/")[0];
      const status = field("TxSts") ?? field("GrpSts");
      const reason = field("AddtlInf");
      const [, paidHeight, paidIndex] = (status !== "ACSC" && PAID_NOTE.exec(part)) || [];
      const paidAt = paidHeight && paidIndex ? { height: BigInt(paidHeight), index: BigInt(paidIndex) } : undefined;
      // With that reason it is this very text, and must be sent again.
      const isAlreadyPaid = paidAt !== undefined && reason !== "message_not_saved";
      return shaped(statusSchema, {
        id: field("StsId")?.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-"),
        status: isAlreadyPaid ? "PDNG" : status,
        code: isAlreadyPaid ? "ALREADY_PAID" : field("Cd"),
        reason,
        ...(paidAt && { paidAt }),
        servicerRef: field("AcctSvcrRef"),
        height: height === undefined ? undefined : BigInt(height),
        verdict: field("Vrdct"),
        pointer: /<AddtlInf>pointed to by ([0-9a-f-]{36})</.exec(part)?.[1],
      });
    });
}

const escaped = (text: string) => text.replace(/[<>&"]/g, (sign) => `&#${sign.charCodeAt(0)};`);

/** Elements that are nested as in `path`, around XML. */
const within = (path: string, ...xml: string[]) =>
  path.split("/").reduceRight((inner, name) => `<${name}>${inner}</${name}>`, xml.join(""));

const text = (path: string, value: string | undefined) => (value === undefined ? "" : within(path, escaped(value)));

const documentOf = (type: string, message: string) =>
  `<Document xmlns="urn:iso:std:iso:20022:tech:xsd:${type}">${message}</Document>`;

const headerOf = (id: string, ...more: string[]) =>
  within("GrpHdr", text("MsgId", id), text("CreDtTm", new Date().toISOString()), ...more);

export function verdictOn(ref: string, status: "ACCP" | "RJCT", code?: string, account?: string): string {
  const verdict = within(
    "TxInfAndSts",
    text("TxSts", status),
    text("StsRsnInf/Rsn/Cd", code),
    text("AcctSvcrRef", ref),
    text("OrgnlTxRef/CdtrAcct/Id/Othr/Id", account),
  );
  return documentOf("pacs.002.001.10", within("FIToFIPmtStsRpt", headerOf(randomUUID().replaceAll("-", "")), verdict));
}

export interface Return {
  /** The `id` of the payment that this bank was credited. */
  originalId: string;
  /** The bank that paid, if several have used that id. */
  payer?: string;
  /** The bank's own name for this return, of up to 35 characters. Under the same one it is paid once. */
  returnId: string;
  /** A decimal string, up to what is left of the payment. */
  amount: string;
  /** Such as `AC04`, or `FOCR` after a recall. */
  code: string;
}

/** All that the schemas take as a UETR. */
const VERSION_4 = /^.{8}-.{4}-4.{3}-[89ab]/;

export function returnOf({ originalId, payer, returnId, amount, code }: Return, currency: string): string {
  const id = originalId.toLowerCase();
  const transaction = within(
    "TxInf",
    text("RtrId", returnId),
    VERSION_4.test(id) ? text("OrgnlUETR", id) : text("OrgnlClrSysRef", id.replaceAll("-", "")),
    `<RtrdIntrBkSttlmAmt Ccy="${escaped(currency)}">${escaped(amount)}</RtrdIntrBkSttlmAmt>`,
    text("InstdAgt/FinInstnId/ClrSysMmbId/MmbId", payer),
    text("RtrRsnInf/Rsn/Cd", code),
  );
  const header = headerOf(returnId, text("NbOfTxs", "1"), text("SttlmInf/SttlmMtd", "CLRG"));
  return documentOf("pacs.004.001.09", within("PmtRtr", header, transaction));
}
