# Keys in a device

Auditors ask that a bank's keys never lie in files. `Signer` had two methods, so a device looked like a mere adapter. But every caller
assumed that signing takes 20 µs and cannot fail: an exception on a node's loop ends the process, and a gateway's loop is shared by banks.

## Reaching the device

JDK 25's SunPKCS11 has no EdDSA. A wrapper library would bring native code of its own, so fifteen functions are bound with the foreign function API.

## When it fails

| Option | Verdict |
|---|---|
| Stop the process | A member would leave the quorum over a key that it does not vote with, and could not start again |
| Block until it is back | Freezes a loop that serves reads and other banks. A native call cannot be interrupted |
| Call it on a thread of the key's own, give up after 1 s, then refuse at once and probe | Chosen |

A batch that could not be signed keeps its place and is tried again. To drop it would end the gateway's life, and the next life needs a signature too.
New writes take the path of a revoked key, which already answers `pending` for anything that may have been signed. Letters to a spare are
dropped, as a bad link would, so the spare's takeover needed no change.

## The cost

Two banks shared one gateway process and paid at the same time, so both had the same noise (load average 40 to 60 on 32 cores).
Each had 32 callers and about 430 transfers a second. The table gives the median wait in ms, as device / file, in three runs.

| Delay added to each signature | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| None | 13.1 / 11.1 | 11.4 / 9.6 | 12.2 / 10.3 |
| 2 ms | 14.8 / 11.0 | 14.4 / 10.8 | 13.1 / 9.7 |
| 10 ms | 23.4 / 8.8 | 27.2 / 11.2 | 26.0 / 10.3 |

A device that is slower than the batch tick costs one and a half signatures, since a transfer first waits for the one under way.
Several sessions at once could cut that to one. That was not built.

## Traps

- The salt of sealed messages was a hash of the key file's line. For a device that line is no secret. A random salt would differ
  between a bank's two gateways, so the gateway refuses to start without the bank's own, which a rotation carries over.
- A routine rotation would have put the next key back in a file. It now follows the old key.
- Probing with a wrong PIN would lock a real token within a second.
- A library's handles are reused after it starts again, so each session notes the library's life.
