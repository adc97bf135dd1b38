# What the inbox owes

## The problem

The inbox keeps one mark, and reads what it owes from the feed again. But its first telling went by memory. It told of any credit that fitted an open offer, and hid one that lay beside another open offer.
A retelling took only credits whose seal says that the payee was asked. Three independent tests found [credits that fell between the two rules](bugs/credit-owed-by-memory.md).

## The options

| Way | Why not, or what was chosen |
|---|---|
| Store a row when a credit ends an offer, and retell what has a row | The reports of the bug suggested it. It misses a gateway that is down while the offer is paid, a twin that never had the offer, and a wiped disk |
| Ask the record of payments whether an offer was handed out | That survives a restart, but not a lost disk, and it makes the inbox wait for a twin |
| Let the payer's seal say that it was also offered | The gateway that pays unasked may never have seen the offer |
| Tell of every credit, plain transfers too | No plain transfer of a gateway has an offer's `ref`, and a bank gets tens of thousands a second |
| **Tell of every credit under a long seal** | One entry of the feed decides, so the first telling, a retelling and every gateway agree |

## What it costs

A pacs.008 that was paid unasked now comes in the inbox. It says `"unasked": true`, since a system would otherwise wait for the message of a return.
Those that fit no open offer share the 1,000 places of what is read again, so a file that is paid unasked delays an offer's outcome by at most about that many. It also keeps a bank that never polls from holding 50,000 of them in memory.

Short seals count only if they were accepted, as before. A hash can look like a short seal, and no gateway shows an offer with a short `ref` any more.

## A wrong guess

Hiding a credit beside another open offer of its id was meant to protect a system that matches by `id`. It never did, since the same credit was told once that offer had gone from memory.

## Left

A bank can write the 32 bytes of an offer's seal as the reference of a plain transfer, which no gateway does by itself. A gateway tells of that credit only if it has the offer in memory. The ticket and the cursor always give it.
