# A flood without a token can delay or drive out a new connection that has one

**Found by** the drill `greedy-clients`, and by reading. What is left is a limit.

**How it showed.** Beside a flood of connections that never finish a request, a new connection waits to be read. If the flood comes from its own address, it can be closed before it has sent its token.

**Cause.** Until a connection has shown a token, it shares a bounded lobby with all others that have not.

**What is cured.** A connection that has shown its token is out of the lobby, and so is safe. One from another address than the flood's is not driven out. Without TLS, one whose request comes with its first bytes is [read
before it can be closed](newcomer-closed-unread.md).

**Why the rest cannot be.** Let the flood send, from the newcomer's address, exactly what the newcomer has sent so far, which holds no secret yet. To the server they are then the same. It has files for a bounded
number S of them, so of N it keeps the newcomer with a chance of S in N at best, and reads it after N/2 others on average. That holds for any rule, as long as the first bytes hold no secret.

| Other design | Why it does not help |
|---|---|
| A listener for each bank | The flood can call that one too. It helps only behind a firewall, which tells callers apart by address, and the lobby does that already |
| Client certificates | They come a round trip into the handshake, so the flood stops just before that point |
| A secret in the first bytes: a TLS ticket or shared key, TCP-AO, a tunnel | That does help, but every caller must then be set up for it, and ordinary HTTP clients are not. A tunnel can be put in front today |
| No state until the token has come | The kernel holds the socket then, in a queue that is bounded too |
| A proof of work, or a cookie from an earlier answer | Ordinary clients do no work, and a cookie comes no sooner than the token |
| Refusing newcomers while the lobby is full, in place of closing any | The flood then keeps every newcomer out |
| Accepting no more until each has had a second | The flood then fills the kernel's queue, which drops every address's callers alike |
| Closing at random, in place of the oldest | A slow newcomer gains a chance, and a prompt one loses its certainty |
| Lending the lobby the banks' unused seats | It raises S fivefold at most, and the heap for handshakes with it |

**What it takes.** The oldest goes first, so a newcomer stays until a flood from its address alone has opened 2,048 later ones, and 50 ms more. A process with under 41,000 files has fewer seats. If its token takes 100 ms to come,
the flood needs about 40,000 connections a second. That is a flood of packets, which only the network in front can stop. So it is in `docs/limits.md`.

**Test.** `LimitsOfFloodsTest` pins whom such a flood drives out, and whom not. `SharesTest` has the case of another address.
