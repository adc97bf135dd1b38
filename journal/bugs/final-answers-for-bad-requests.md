# Two requests that could never succeed got the wrong answer

**Found by** a model-run test of the gateways.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A new linked group with one id twice was `conflict linked_id_reused`, which says that an id was certified before. A lookup found none | Every group that was not wholly new got that answer | It is `invalid linked_invalid` | `GatewayWritesTest` |
| A body of 8 MiB with `receipts=true` got 429 at an idle gateway, for ever | It counts 16 times its size, which with its head is more than a bank's share can be | It gets 413, with the size that fits | `SharesTest` |

**Cost.** None.
