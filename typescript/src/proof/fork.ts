import { sha256 } from "../wire/crypto.js";
import { join, text } from "../wire/encode.js";
import { isInTree, leaf, readHashes } from "../wire/merkle.js";
import type { Reader } from "../wire/reader.js";

const MAX_HEADERS = 64;

const readHeader = (r: Reader) =>
  r.encoded(() => ({
    epoch: r.u64(),
    view: r.u64(),
    height: r.u64(),
    parent: r.hash(),
    time: r.u64(),
    proposer: r.u8(),
    successor: r.u8(),
    ancestors: { size: r.u64(), hash: r.hash() },
    lineage: r.hash(),
    contents: r.hash(),
  }));

export const readDivergence = (r: Reader) => ({ leaf: r.hash(), siblings: readHashes(r) });

export const readFork = (r: Reader) => ({
  headers: r.list(() => readHeader(r)),
  path: r.optional(() => readDivergence(r)),
});

export type Fork = ReturnType<typeof readFork>;

interface Block {
  readonly view: bigint;
  readonly height: bigint;
  readonly block: Buffer;
}

/** Whether the fork shows that `higher` does not descend from `lower`, a block of the same view. */
export function separates({ headers, path }: Fork, lower: Block, higher: Block): boolean {
  const last = headers.at(-1);
  if (!last || headers.length > (path ? 1 : MAX_HEADERS) || last.height <= lower.height) return false;
  const isChain = headers.every(
    (header, depth) =>
      sha256(join(text("block/2"), header.encoded)).equals(headers[depth - 1]?.parent ?? higher.block) &&
      header.height === higher.height - BigInt(depth) &&
      header.view === higher.view,
  );
  if (!isChain) return false;
  const distance = last.height - lower.height;
  const index = last.ancestors.size - distance;
  if (!path) return index < 0n || (distance === 1n && !last.parent.equals(lower.block));
  const isOther = index >= 0n && !path.leaf.equals(leaf(lower.block));
  return isOther && isInTree(path.leaf, { index, siblings: path.siblings }, last.ancestors);
}
