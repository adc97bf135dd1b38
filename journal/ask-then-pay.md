# Ask, then pay

## The problem

A payee's bank got two account numbers, an amount and a hash. It could not tell its customer who paid, or refuse. The message had to reach it, and its verdict come back, with
both banks agreeing on the outcome whatever is lost. [payments.md](../docs/payments.md) has the result. `model/messages.py` came first: it holds in all 550,617 states, and each of ten
weakenings breaks within 60,000.

## Options

| Question | Considered | Why not, or what was chosen |
|---|---|---|
| Where the message travels | On the ledger, encrypted | 2.5 KB at 20,000 a second is 50 MB/s into every node, kept for ever |
| How the payee refuses | A hold and a post | About five times a transfer's time on the execution thread, and one silent payee fills a payer's holds |
| The line | The ordered stream between a spare and its writer | It signs each frame, and holds all letters behind a lost one. Offers and verdicts bear copies anyway, so frames are only encrypted, acknowledged and repeated |
| Its keys | A handshake for each line | One key for an hour of a gateway's life needs no state machine, and a repeated greeting does nothing. One count of frames for all lines keeps nonces apart |
| The deadline | From the call | Each resend would then extend it. It runs from `CreDtTm` |
| What ends an offer at the payee | Its own rejection, or the deadline | The model breaks either. Only the certified use of its id does: see [below](#an-offer-whose-gateway-is-lost) |
| Offers across the loss of the payee's gateway | A synced log | It helps neither a wiped gateway nor the other one. The bank's system holds a *ticket*, from which any gateway finds the outcome and its proof |
| Which verdicts are signed | Each | One signature covers a tick's tree. With many banks, a payer still checks about one for each verdict |

## One credit for a payment that two banks offer

The feed shows what was credited, but not what another of the payee's gateways has just accepted. With a record in each gateway, the model credits twice within 1,200 states.

| Way | Cost |
|---|---|
| The payee uses up an id of its own for each acceptance | Simple and durable, but two operations a payment and a further round of consensus |
| A rule of the ledger | A table of recent ids for every payee, on the execution thread |
| **The bank's writer keeps the record, under a lease** | Nothing stored. An acceptance ends 3 s after the writer was last proven to be one, and a new writer waits that long |

With a lease as long as the limit, every offer that is open at a takeover would lapse. With 3 s they are delayed, and an outage of over about 2 s just after an acceptance
ends in `TM01` though the deadline has not come.

## An offer whose gateway is lost

At first the payee ended an offer once its feed had passed the deadline, and proved that with a stretch of its feed. But the deadline comes from `CreDtTm`, which is not content.
A resend with a new stamp was paid after the payee had heard `RJCT`, and so was one to `/v1/pacs.008`. The model had one deadline, and so missed it. With two it finds it in 58,368 states.

| Way | Why not, or what was chosen |
|---|---|
| The payee's gateway remembers what has lapsed | It did. That helps neither a wiped gateway nor the other one |
| The deadline becomes part of the `ref` | The two answers then have two names, and are still about one payment |
| The payee uses up an id of its own for each lapse | Every acceptance must then look that id up, and `/v1/pacs.008` would still pay |
| **Only the payer's use of the id ends an offer** | A late offer stays pending until one of the payer's gateways is back, which costs the payee nothing, since it credits only on `ACSC`. The proof of no credit goes, and with it a file that showed the bank's other payments |

The payer's system may never resend, so the payee's question makes the payer's gateway cancel. Ids that come from a `TxId` can be guessed, so the question must show that the
offer was made. A keyed hash in the offer and the ticket does that, with nothing stored.

The seeds had demanded an outcome even of a bank that had turned rogue, and seven of the first 44 failed on that. No true one exists while its id is unused. They now
demand a rogue's credits only, and that no final status comes before the id is used, which the first design breaks.

## Wrong guesses

- A gateway told of every accepted credit that fitted no offer, for the sake of one that had lost its offers. A payer that offered 100.00 and paid 0.01 under that id thus caused an `ACSC` with the
  offer's UETR. Such a credit is now passed over where the gateway knows of the offer, and the `ref` tells them apart elsewhere.
- The payer waited by its own clock, and a seed with that 32 s slow held offers for as long. It now goes by the ledger's proven time.
- The deadline was to end every offer at the payee, with the payer's word on its cancel sent once, as a shortcut. But fast clocks can take ledger time ahead, and it then stands still. The payee now asks for that word.
- The first seeds failed 28 times in 104, all in the simulated traffic, which took a bank's place in a list for its index.

## Cost

One process served eight banks, both sides, at 3,900 payments a second, on a machine whose 32 cores had a load of 80. A payment took 0.44 ms of the HTTP threads, 0.30 ms of those for messages, and 0.04 ms of the bulk lane at each of two
relays. The profile is flat: reading XML is a quarter to a third, and writing the three reports an eighth of the first. One bank's messages run on one thread. Nothing has been measured on a quiet machine.
