import assert from "node:assert/strict";
import { test } from "node:test";
import { Addresses } from "../../src/gateway/addresses.js";

const never = new Promise<string>(() => {});

test("a silent gateway is passed over, and the one that served gets the next call", async () => {
  const addresses = new Addresses(["a", "b"]);
  const asked: string[] = [];
  const attempt = (url: string) => {
    asked.push(url);
    return url === "a" ? never : Promise.resolve(url);
  };

  assert.equal(await addresses.call(attempt, () => true), "b");
  assert.equal(await addresses.call(attempt, () => true), "b");
  assert.deepEqual(asked, ["a", "b", "b"]);
});

test("an answer that does not serve still beats the other gateway's failure", async () => {
  const attempt = (url: string) => (url === "a" ? Promise.resolve("refused") : Promise.reject(new Error("down")));

  assert.equal(await new Addresses(["a", "b"]).call(attempt, () => false), "refused");
});

test("what the next gateway serves does not keep a call at a silent one", async () => {
  const addresses = new Addresses(["a", "b"]);
  const attempt = (url: string) => (url === "a" ? never : Promise.resolve(url));
  const pause = () => new Promise((resolve) => setTimeout(resolve, 10));
  const first = addresses.call(attempt, () => true);
  await pause();
  let moved: string | undefined;
  addresses.call(attempt, () => true).then((url) => (moved = url));

  await first;
  for (let calls = 0; calls < 300 && moved === undefined; calls++) {
    await addresses.call(attempt, () => true);
    await pause();
  }
  assert.equal(moved, "b");
});
