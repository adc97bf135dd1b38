# A gateway hands over, and does not take back

**The problems.** A stopped writer cost its callers a failover, and left its own open calls `pending`. A former writer that started took 5 of 8 banks from a gateway that paused for 0.3 s at a time, though it had no caller: with no history it allowed 100 ms.

## Leaving

| Option | Result |
|---|---|
| Stop signing, drain, and fall silent | Not built. The spare would wait 100 to 600 ms, and only for a caller of its own, while the writer's callers wait for nobody |
| New letters | Not built. They could be sent only after the rules switch, and gateways are stopped most often before it |
| Ask the spares, and write until deposed | Chosen. It is the path of `takeover`, which the seeds already run, and a spare that is not ready costs callers nothing |

The request is an empty `AskShown`, which 3.0.0 never sends and answers at once. That answer is the same as a leaving spare's notice, so an old spare simply declines. Nothing makes an idle spare of 3.0.0 take over in under 4 s, so there the writer finishes its calls and exits.

## Returning

A gateway that starts waits 2 s for a writer that the members still know, or 600 ms if it has a caller. Waiting only without a caller was not enough, since a balancer may send one at once.

That alone would slow a lone gateway whose machine lost power. The members forget it after 2 s, but only the receipts of the oldest probe were counted, so their later word went unheard. Now the newest probe's count too.
