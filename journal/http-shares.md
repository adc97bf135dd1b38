# Sharing the HTTP server between banks

## The problem

One client could stop every bank of a gateway process. On the first release, nine connections that pipelined feed reads and
never read ended it with `OutOfMemoryError`. Sixteen stalled uploads gave another bank 429. Without any token, 256 idle
connections made a member show as down, and 1,100 ended a gateway that could open 1,024 files. The limits were global, and
counted requests but not answers, bytes but not time.

## The design

Every connection and byte is charged to a *party*, which the token names, from the request's head until the answer's last byte
has left. Callers without a token are one more party.

| Choice | Other options | Why |
|---|---|---|
| An own part for each party, and a common pool | Equal parts alone; a threshold that follows the free memory | Equal parts of 128 MiB for 30 banks are smaller than one body. With a moving threshold each hog takes half of what is left, so eight leave 0.5 MiB. This is arithmetic; neither was built |
| Costly calls take turns, eight for each party and route | Charging the answer once it exists | By then 128 pages for each connection are being made. Other answers are charged that way |
| The decoder pauses | Not reading the socket | One read holds over a thousand requests |
| Half of the lobby is kept, and half turns over | The oldest always leaves; the newest is always refused | The first closes a pooled connection that has not yet spoken. The second lets idle sockets keep everyone out |
| Pipelined requests still run side by side | One at a time, which needs no accounting | Each pipelined payment would wait for the certificate of the one before |

## What the drill found

`testkit/drills/greedy-clients` pays 250 times a second as one bank, open loop, beside each misbehaving client. It ran on twelve
cores of a machine with a load average of 25 to 90, so the calm p99 itself ranged from 17 to 84 ms. Each figure is one run.

With shares alone, six of nine cases passed. The other three:

| Case | Calm p99 | Beside it | Cause | Change |
|---|---|---|---|---|
| Slow heads | 31 ms | 41 ms, and one payment failed | Not recorded. Probably the lobby: with 1,024 files only 51 seats turn over, and a flood passes through them before a new caller has spoken | `TCP_DEFER_ACCEPT`, and 50 ms of grace. No payment failed in the next run. The two were not tried apart |
| 8 MiB bodies of invalid elements, without a pause | 28 ms | 182 ms | Parsing was already off the socket threads, but the collector is common to all | Uploads paced at 48 MiB/s: 82 and 192 ms, still a miss. The GC log then showed G1 pausing 10 to 90 ms several times a second, for large arrays and for explanations that outlived a young collection. So each invalid element now counts 1 KiB against the share and the pace |
| Unread `/metrics` at a member, with no token | 27 ms | 62 ms | Perhaps eight scrapes at a time on the member's cores. But the next run gave 20 and 21 ms without any change to that, so it may have been noise | Costly calls without a token are paced at 20 a second. Its gain is not shown |

The next whole run missed one case, stalled uploads, with 30 and 72 ms. To spare copies, a body had meanwhile come to be
allocated whole when its head announced it, which no pace covered. Memory now follows the bytes that have come. The run after that
had no failed payment or health check, and these p99s in ms:

| Case | Calm | Beside it |
|---|---|---|
| Unread answers | 35.5 | 61.6 |
| Stalled uploads | 17.4 | 25.4 |
| Slow heads | 18.8 | 21.2 |
| Idle connections | 17.2 | 19.4 |
| Leaked connections | 45.5 | 21.8 |
| Large bodies | 21.0 | 37.6 |
| A flood without a token | 17.5 | 21.0 |
| Idle connections at a member | 30.6 | 36.4 |
| Unread answers at a member | 47.4 | 42.2 |

The worst ratio is 1.8, and calm spans differ among themselves by more than that. So this shows no collapse, and little more.

## What it costs

`bench --via http` on four members and six banks, in the order release, new, new, release, at load averages of 56 to 110. The new
build also had other changes, so the measure is the CPU-seconds of the gateway's HTTP threads over 14 s of load.

| Load | Release | New |
|---|---|---|
| 10,000/s, one transfer a request | 9.9, 9.5 | 9.1, 9.0 |
| 60,000/s in arrays | 11.4, 9.7 | 11.0, 10.9 |

## Left open

- Callers without a token share one lobby, so a flood of new connections can delay a newcomer that has one. Telling them apart
  takes their addresses, which behind a load balancer are all the same.
- A small body of very many elements was parsed on a socket thread before it was charged: see [its fix](bugs/names-stall-banks.md).
- A handshake runs on threads of its own, but the drill has no TLS case.

## Half-closing over TLS

`ServerIdentityTest` sent two requests and closed its side, and now and then got no answer. The first guess was that the end of the
input overtook a handshake step on another thread. Holding that event back cured nothing. A trace showed that the test failed
whenever the requests and the `close_notify` came in one read: the connection closed before any answer left. We take it that Netty's
BoringSSL engine ends both directions on `close_notify`. To a caller that is a broken connection, after which the manual has it
resend. The test is about keys, so it now ends with `Connection: close`, and the manual stated the limit. It has [since been fixed](bugs/tls-half-close.md).
