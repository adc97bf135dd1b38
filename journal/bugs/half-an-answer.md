# A caller that had closed its side got half an answer

**Found by** a model-run test of the gateways.

**How it showed.** A caller sent its request, closed its sending side and read slowly. The answer began with 200 and broke off once
the socket's buffer was full, also for payments that were made.

**Cause.** After the end of its input a socket waits for nothing, and Netty 4.2.21 deletes it from epoll but still takes it for added.
The first write that had to wait then changed a registration that was gone, and Netty shut the output down. Our tests of half-closure
had only small answers.

**Fix.** `SteadyEpoll` keeps such a socket registered, for errors only. It serves every socket thread, so a node's exports are
covered too. No later Netty was to be had.

**Not chosen.** Netty's NIO transport has no such fault, but lacks the socket options by which the server defers accepting, bounds
unsent bytes and sees that a caller has left.

**Cost.** None that we know of.

**Test.** `HttpServerTest.aCallerThatHasClosedItsSideGetsAnswersThatAreLargerThanTheBuffers`.
