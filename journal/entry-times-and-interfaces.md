# A time on every entry, and messages from every interface

## The time

A page of the feed proves only its last block's time. A bank books each entry by its own.

| Way | Why not, or why |
|---|---|
| The node adds times that nothing proves | A liar could move an entry anywhere between two pages' ends, and two gateways' statements would differ |
| Each section with its commit and a proof in the history | It covers old entries too. But by arithmetic that is 150 bytes and up to 20 hashes for a small bank's entry of 55, and the node reads other blocks for each |
| **The block's time follows each bank's entries, inside their hash** | Chosen: 8 bytes for each bank in a block, no new question, and every part that lists entries gets it from `FeedEntries` |

Entries from before version 3 of the rules therefore have no time. A block with no entries stores none, since no hash would vouch for it.

A camt.053 keeps its `BookgDt/Dt`, which is the business date and which programs read already. The time is its `ValDt/DtTm`.

## The SDK

The rules for a message begin in its route: which bank may pay it, when the roster must be confirmed, what is refused. A second entrance to `Exchange` would have repeated
them. So the SDK calls the same routes in its own process, and `Messages` is one class over either that or HTTP, which the commands use. It costs a JSON or XML round for each call,
and the artifact `meridian-gateway` in place of `meridian-client`.

## The proof

A verdict is signed with a payment key, and keys rotate. I first meant to check it against the genesis, which fails for a bank that joined later and passes for a key
that was stolen and revoked. So the file has a proven roster that is no older than the receipt. That makes the payer's file grow with the number of banks; the payee's has none.

A cancel that only keeps a kindred id from being used has the transaction's true seal. Taken as a proof of rejection it would be false, so an unpaid outcome counts only under the transaction's own id.
