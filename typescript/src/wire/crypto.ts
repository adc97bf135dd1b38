import { createHash, createPublicKey, verify } from "node:crypto";
import { ed25519 } from "@noble/curves/ed25519.js";
import { join, text } from "./encode.js";

const IDENTITY = ed25519.Point.ZERO.toBytes();

export const sha256 = (...parts: Buffer[]): Buffer =>
  createHash("sha256")
    .update(join(...parts))
    .digest();

export const hashUnder = (purpose: string, ...value: Buffer[]): Buffer => sha256(text(purpose), ...value);

/** What a signature covers. */
export const signedBytes = (purpose: string, ledger: Buffer, value: Buffer): Buffer =>
  join(text(purpose), ledger, value);

/** OpenSSL checks that S is reduced and uses the equation without the cofactor. The ledger's rule adds the rest. */
export function isValidSignature(key: Buffer, message: Buffer, signature: Buffer): boolean {
  if (!hasPrimeOrder(key) || signature.subarray(0, 32).equals(IDENTITY)) return false;
  const jwk = { kty: "OKP", crv: "Ed25519", x: key.toString("base64url") };
  return verify(null, message, createPublicKey({ key: jwk, format: "jwk" }), signature);
}

/** The check takes far longer than a signature's, and the same few keys sign everything. */
const soundKeys = new Set<string>();
const MAX_SOUND_KEYS = 1024;

function hasPrimeOrder(key: Buffer): boolean {
  const name = key.toString("hex");
  if (soundKeys.has(name)) return true;
  if (!ed25519.utils.isValidPublicKey(key, false)) return false;
  const point = ed25519.Point.fromBytes(key);
  if (point.is0() || !point.isTorsionFree()) return false;
  if (soundKeys.size >= MAX_SOUND_KEYS) soundKeys.clear();
  soundKeys.add(name);
  return true;
}
