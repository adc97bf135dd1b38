# What a call over HTTP costs

## The problem

At 10,000 payments by message a second, with TLS, the package `server.http` had 11.8% of the gateways' CPU and 13.7% of their garbage. A payment makes about two calls, and a share of a poll. The shares here are of async-profiler's samples in the drill `sites`.

## What was changed

| Change | Before | After |
|---|---|---|
| A connection remembers its last head that had a body (`KnownHead`). A request that differs only in its length, and has come whole, is not decoded again, and its token is not hashed again. Its route's guard and all limits still see it | Decoding and `Request`: 1.3% of the CPU and 1.5% of the garbage | Under 0.5% of the CPU |
| An answer's head is written as text, into one buffer with its body (`ResponseHead`). Netty's encoder had made a table of headers, two buffers and a promise that joined them | 0.9% of the CPU and 1.1% of the garbage | 0.5% and 0.6% |
| What TLS reads is copied to the heap first. For a buffer outside it, the JDK's cipher makes two new arrays for each record | 3.5% of the garbage | 0.8%. The copy takes 0.4% of the CPU, and decrypting is hardly cheaper, so only the collector gains |
| JSON is made in a buffer that its thread keeps | 3.4% of the garbage | 2.2% |
| A route's parameters are collected only once it has matched | 0.4% of the garbage | None |

Together, the package fell to 10.3% of the CPU and 7.4% of the garbage, while other changes made the whole smaller or dearer. Without the sending, TLS and `TCP_INFO`, it fell from 3.8% to 2.8%. Nothing was timed by itself.

Bare transfers over HTTP were run at 20,000 a second without TLS, for 10 s after 25 s of warming up, on eight cores of a crowded machine. The runs went old, new, new, old. The new build also has the other changes of this release to the gateway. No difference shows through the noise.

| Build | The gateway's cores | Median, ms | p99, ms |
|---|---|---|---|
| 7063c0e9 | 1.45 and 1.08 | 11.5 and 24.8 | 24 and 503 |
| New | 1.35 and 1.24 | 13.2 and 9.7 | 33 and 22 |

## What is left

| Part | Share of the CPU | Why it stays |
|---|---|---|
| The kernel's `send` | About 3% | An answer was already one record and one system call. On loopback, half of this is the caller's receiving |
| The JDK's TLS, in both directions | About 3.5% | Netty's native engine reads for less than half of that on the ledger's connections. But it cannot answer a caller that has closed its side, which the API promises |
| `TCP_INFO` for each write | 0.4% | Asking only now and then would miss a connection that has been paused, for a gain of 0.2% |

A caller that writes its head and its body apart gains nothing from the known head, unless both have come when the socket is read.
