import { check } from "./unproven.js";

export type Decoder<T> = (reader: Reader) => T;

/** A value with the bytes that it was read from, which are what hashes and signatures cover. */
export type Encoded<T> = T & { readonly encoded: Buffer };

/** Reads the encoding of docs/formats/ordering.md. */
export class Reader {
  readonly #input: Buffer;
  #position = 0;

  private constructor(input: Buffer) {
    this.#input = input;
  }

  /** Decodes a value that must fill the input. */
  static whole<T>(input: Buffer, decode: Decoder<T>): T {
    const reader = new Reader(input);
    const value = decode(reader);
    check(reader.#position === input.length, "bytes follow the end of a value");
    return value;
  }

  take(length: number): Buffer {
    check(length <= this.#input.length - this.#position, "a value is cut short");
    this.#position += length;
    return this.#input.subarray(this.#position - length, this.#position);
  }

  u8(): number {
    return this.take(1).readUInt8();
  }

  u16(): number {
    return this.take(2).readUInt16BE();
  }

  u32(): number {
    const value = this.take(4).readInt32BE();
    check(value >= 0, "a u32 uses its top bit");
    return value;
  }

  u48(): number {
    return this.take(6).readUIntBE(0, 6);
  }

  i64(): bigint {
    return this.take(8).readBigInt64BE();
  }

  u64(): bigint {
    const value = this.i64();
    check(value >= 0n, "a u64 uses its top bit");
    return value;
  }

  /** The first version of a value has no mark, and a later one begins with its number plus 128. */
  version(newest: number): number {
    if ((this.#input[this.#position] ?? 0) < 128) return 1;
    const version = this.u8() - 128;
    check(version > 1 && version <= newest, `unknown version ${version} of a value`);
    return version;
  }

  flag(): boolean {
    const value = this.u8();
    check(value <= 1, "a flag is neither 0 nor 1");
    return value === 1;
  }

  hash(): Buffer {
    return this.take(32);
  }

  key(): Buffer {
    return this.take(32);
  }

  signature(): Buffer {
    return this.take(64);
  }

  bytes(): Buffer {
    return this.take(this.u32());
  }

  text(): string {
    return this.bytes().toString("utf8");
  }

  /** Every element takes a byte at least, so the input's length bounds the work, whatever the count says. */
  list<T>(decode: Decoder<T>): T[] {
    const elements: T[] = [];
    for (let left = this.u32(); left > 0; left--) elements.push(decode(this));
    return elements;
  }

  optional<T>(decode: Decoder<T>): T | undefined {
    return this.flag() ? decode(this) : undefined;
  }

  encoded<T extends object>(decode: Decoder<T>): Encoded<T> {
    const start = this.#position;
    return { ...decode(this), encoded: this.#input.subarray(start, this.#position) };
  }
}
