# The inbox outlived the blocks that a ceremony voided

**Found by** model-run tests of the operator's tools and of messages, on real processes.

**How it showed.** After a ceremony with `--void-lost-blocks`, a gateway that had followed the restart handed out `ACSC` and the pacs.009 of a
credit that its feed lacked. The ticket said `ACSC` too, and a return of that credit was paid with real money.

**Cause.** Only the reader of the feed was meant to notice a restart, and [it never did](no-offers-after-a-ceremony.md). It would have cleared
only its own store. The tray, the ended cases, the held and the outgoing messages, and returns under way each kept what they had read.

**Fix.** `Gateway.untilRestart` is a view that is *outdated* once the gateway hears of another ceremony. Each life of the exchange runs on one, and
`Lives` looks at it before every task. So nothing in memory is used again, whatever is added to the exchange later. What is on disk says under how many
restarts it was written, and `Lineage.firstReplacedSince` gives the height from which it is void. That also serves a gateway that was down.

| What a gateway derives from the ledger | At a restart |
|---|---|
| Offers, cases, verdicts, the tray, inquiries, lines | End with the life. Open calls get 503 |
| The writes of a return or a pacs.008 under way | Are `pending` with `restarted`, and no longer signed. Before, they were carried over and signed anew |
| The index of credits | Is rewound to the first replaced height |
| The mark of acknowledged credits | Is lowered to that height, since new credits will use it |
| A received message of a transfer | Is shown only if the feed has its credit, and otherwise deleted with a warning |
| A sent one | Its id is looked up, and it is deleted with a warning unless that is paid |
| The agreed deposit of the salt secret | Is agreed again. Before, a gateway went on believing a voided one |
| Recalls, `evidence` | Rest on no block, and stay |
| The index of ids, certificates, floor, roster, register, receipts, a spare's outcomes, acceptances | Were already reset by `Engine.restarted`, which is also where the view ends |
| The indexes of days and holds | Were already keyed by the number of restarts |

**Not chosen.** A `clear()` on each part is what bred the bug. Emptying the index of credits, as the old code meant to, would have the bank read its
whole feed before it is paid again, and lose the rejections that it has proven.

**Cost.** One pass over the index of credits for each ceremony. Open offers are made again by their payers.

**Test.** `VoidedMessagesTest`, `RocksFatesRewindTest`, and the ceremonies of `MessageSeedsTest`.
