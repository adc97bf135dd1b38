openapi: 3.1.0
info:
  title: Meridian gateway
  version: "1"
  description: |
    A bank's way onto the ledger. Every certified outcome and every read has been checked against the signatures of
    2f+1 committee members. Answers may gain fields, so a client should ignore those that it does not know.

    A token acts for one bank, within its scopes: `read` for every GET but the inbox's, `pay` for payments, `treasury` for funding and
    closing a day, and `operate` for takeovers, reloads, snapshots and signing off. Either `pay` or `treasury` may cancel an id.

    A token may be limited. What exceeds a limit uses no id. It is `refused`, with 403 if it is sent alone, and a message's
    transaction is `PDNG`. The reason is `account_not_allowed`, `above_max_amount` or `above_daily_sum`.
servers:
  - url: /
security:
  - token: []
paths:
  /v1/transfers:
    post:
      operationId: submitTransfer
      summary: Pay, exactly once for each id
      description: |
        Send the same request again until it is `applied`, `declined` or `cancelled`. This path also takes an array,
        and then answers as `/v1/transfers/array` does.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Receipts"
        - $ref: "#/components/parameters/KnownEpoch"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/After"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Transfer" } } }
      responses:
        "200": { $ref: "#/components/responses/Certified" }
        "202": { $ref: "#/components/responses/Pending" }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Invalid" }
        "409": { $ref: "#/components/responses/Conflict" }
        "410": { $ref: "#/components/responses/Expired" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/array:
    post:
      operationId: submitTransfers
      summary: Pay several, in order and exactly once for each id
      description: |
        The array may repeat an id. Send what is `pending`, `refused` or `unknown` again.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Receipts"
        - $ref: "#/components/parameters/KnownEpoch"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/After"
      requestBody:
        required: true
        description: At most 8 MiB.
        content:
          application/json:
            schema: { type: array, maxItems: 20000, items: { $ref: "#/components/schemas/Transfer" } }
      responses:
        "200": { $ref: "#/components/responses/Outcomes" }
        "400": { $ref: "#/components/responses/Invalid" }
        "413": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{id}:
    get:
      operationId: getTransfer
      summary: What became of an id
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Certified" }
        "202": { $ref: "#/components/responses/Pending" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Expired" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{id}/receipt:
    get:
      operationId: getReceipt
      summary: The file that `meridian verify` checks
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/KnownEpoch"
      responses:
        "200":
          description: The receipt, with `as_of`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        "202": { $ref: "#/components/responses/Pending" }
        "404": { $ref: "#/components/responses/NotFound" }
        "410": { $ref: "#/components/responses/Expired" }
        default: { $ref: "#/components/responses/Error" }
  /v1/transfers/{id}/cancel:
    post:
      operationId: cancelTransfer
      summary: Make sure that an id never pays, or learn that it has
      parameters:
        - $ref: "#/components/parameters/Id"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Receipts"
        - $ref: "#/components/parameters/KnownEpoch"
      responses:
        "200": { $ref: "#/components/responses/Certified" }
        "202": { $ref: "#/components/responses/Pending" }
        "410": { $ref: "#/components/responses/Expired" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
  /v1/accounts/{account}:
    get:
      operationId: getBalance
      summary: A proven balance of one of the bank's own accounts
      parameters:
        - { name: account, in: path, required: true, schema: { $ref: "#/components/schemas/Account" } }
        - { name: proof, in: query, description: Adds `proof`., schema: { type: boolean, default: false } }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/KnownEpoch"
      responses:
        "200":
          description: The balance after the whole block at `height`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Balance" } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/operations:
    post:
      operationId: submitOperation
      summary: Any kind of operation, exactly once for each id
      description: |
        As `POST /v1/transfers`, arrays included. A bank has one space of ids, so the routes under `/v1/transfers/{id}`
        serve every kind. Funding and `close_day` need the scope `treasury`, a cancel needs `pay` or `treasury`, and
        the others need `pay`.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Receipts"
        - $ref: "#/components/parameters/KnownEpoch"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/After"
      requestBody:
        required: true
        content: { application/json: { schema: { $ref: "#/components/schemas/Operation" } } }
      responses:
        "200": { $ref: "#/components/responses/Certified" }
        "202": { $ref: "#/components/responses/Pending" }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Invalid" }
        "409": { $ref: "#/components/responses/Conflict" }
        "410": { $ref: "#/components/responses/Expired" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
  /v1/operations/array:
    post:
      operationId: submitOperations
      summary: Several operations, in order and exactly once for each id
      description: |
        Kinds may be mixed.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Receipts"
        - $ref: "#/components/parameters/KnownEpoch"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/After"
      requestBody:
        required: true
        description: At most 8 MiB.
        content:
          application/json:
            schema: { type: array, maxItems: 20000, items: { $ref: "#/components/schemas/Operation" } }
      responses:
        "200": { $ref: "#/components/responses/Outcomes" }
        "400": { $ref: "#/components/responses/Invalid" }
        "413": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/feed:
    get:
      operationId: getFeed
      summary: The next page of the bank's debits and credits, proven to have nothing left out
      description: At the end of the feed it waits briefly for news. Ask again from `next_height`, with the page's `restarts`.
      parameters:
        - { name: from_height, in: query, schema: { type: integer, format: int64, default: 1 } }
        - { name: from_index, in: query, schema: { type: integer, default: 0 } }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
        - name: restarts
          in: query
          description: As the last page gave it. If a later restart ceremony may have replaced anything below the position, the answer is 409 `restarted`, with the `from_height` and `restarts` to go on with.
          schema: { type: integer, default: 0 }
      responses:
        "200":
          description: Every entry from the given position up to `next_height`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Feed" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/feed/{height}/{index}/receipt:
    get:
      operationId: getEntryReceipt
      summary: The receipt of an entry in the feed, also where another bank paid
      parameters:
        - { name: height, in: path, required: true, schema: { type: integer, format: int64 } }
        - { name: index, in: path, required: true, schema: { type: integer } }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/KnownEpoch"
      responses:
        "200":
          description: The receipt, with `as_of`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/holds/{id}:
    get:
      operationId: getHold
      summary: What became of a hold that the bank pays or is paid by
      parameters:
        - $ref: "#/components/parameters/Id"
        - { name: payer_bank, in: query, description: "The bank that placed it, if that is another.", schema: { type: string } }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The hold at `as_of`. Its money moved only if it is `posted`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Hold" } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/ledger:
    get:
      operationId: getLedger
      summary: The proven supply, business day and ledger time
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: As of one certified height.
          content: { application/json: { schema: { $ref: "#/components/schemas/Ledger" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/roster:
    get:
      operationId: getRoster
      summary: The banks and nodes, as a quorum has confirmed them since the call began
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The file that `meridian roster export` writes.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/roster/proof:
    get:
      operationId: getRosterProof
      summary: The banks and their keys, with the proof that `meridian verify` needs for a payee's verdict
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The roster after its `height`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/epochs:
    get:
      operationId: getEpochs
      summary: The handovers between committees, for receipts and proofs that leave them out
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/KnownEpoch"
      responses:
        "200":
          description: The file for `meridian verify --epochs`, with `as_of`.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/days/{day}/statement:
    get:
      operationId: getStatement
      summary: A closed day's debits and credits by account, between opening and closing balances
      description: |
        The whole day is proven before the answer begins. `timeout_ms` applies to each page of the feed, and is 30,000 by
        default. The headers Meridian-First-Height, Meridian-Last-Height and Meridian-As-Of give the heights.
      parameters:
        - $ref: "#/components/parameters/Day"
        - { name: format, in: query, schema: { type: string, enum: [csv, camt.053], default: csv } }
        - name: date
          in: query
          description: The booking date in a camt.053. By default the day's date, or else the UTC date of its close.
          schema: { type: string, format: date }
        - name: account
          in: query
          description: Only this account, even if it did not move. Otherwise every account that moved.
          schema: { $ref: "#/components/schemas/Account" }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: CSV, or camt.053.001.08.
          content: { text/csv: { schema: { type: string } }, application/xml: { schema: { type: string } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/report:
    get:
      operationId: getReport
      summary: The open day's debits and credits so far, by account
      description: |
        It is proven, and has its headers, like a statement. To get each entry once, go on from one above
        Meridian-Last-Height, or above the `as_of` of a 404 `no_entries`, with Meridian-Restarts.
      parameters:
        - { name: format, in: query, schema: { type: string, enum: [csv, camt.052, camt.054], default: csv } }
        - name: account
          in: query
          description: Only this account, even if it did not move. Otherwise every account that moved.
          schema: { $ref: "#/components/schemas/Account" }
        - { name: from_height, in: query, schema: { type: integer, format: int64 }, description: "Begin here, also in an earlier day." }
        - { name: restarts, in: query, schema: { type: integer, default: 0 }, description: "With `from_height`, as for the feed." }
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: CSV, camt.052.001.08, or camt.054.001.08, which has no balances.
          content: { text/csv: { schema: { type: string } }, application/xml: { schema: { type: string } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/days/{day}/positions:
    get:
      operationId: getNetPositions
      summary: What the bank paid to and received from other banks in a closed day
      parameters:
        - $ref: "#/components/parameters/Day"
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: In all, and for each bank that it dealt with.
          content: { application/json: { schema: { $ref: "#/components/schemas/NetPositions" } } }
        "404": { $ref: "#/components/responses/NotFound" }
        default: { $ref: "#/components/responses/Error" }
  /v1/positions:
    get:
      operationId: getPositionsSoFar
      summary: What the bank has paid to and received from each other bank in the open day
      description: Like the first report, the first call has the gateway keep an index of days.
      parameters:
        - $ref: "#/components/parameters/MinHeight"
        - $ref: "#/components/parameters/OwnFloor"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: They hold through `last_height`.
          content: { application/json: { schema: { $ref: "#/components/schemas/NetPositions" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/messages:
    post:
      operationId: sendMessage
      summary: Send a payment, a verdict, a return, a recall or a status request
      description: >-
        A pacs.008 is paid only if the payee's bank accepts it in time. While it is PDNG, send the same bytes again.
        A pacs.002 answers payments in the inbox with ACCP, or with RJCT and a reason. A pacs.004 returns all or a part of
        a credit, a pacs.009 pays a bank, and a pacs.028 asks for a status. A camt.056 or camt.029 is only delivered.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
      requestBody:
        required: true
        description: One type of message, in any envelope. At most 8 MiB, 5,000 transactions (500 of a pacs.004 or pacs.028), and 200 KiB for each.
        content: { application/xml: { schema: { type: string } } }
      responses:
        "200":
          description: A pacs.002.001.10 with the status of each transaction, in order. ACSC and RJCT are final. For a camt, JSON.
          content:
            application/xml: { schema: { type: string } }
            application/json: { schema: { $ref: "#/components/schemas/Delivery" } }
        "202":
          description: The other bank's system has not taken the camt yet. Send it again.
          content: { application/json: { schema: { $ref: "#/components/schemas/Delivery" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Invalid" }
        "404": { $ref: "#/components/responses/Invalid" }
        "409": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/payments:
    get:
      operationId: findPayments
      summary: Search the bank's record of payments
      description: A row must fit all that is given. The newest come first.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - { name: id, in: query, schema: { type: string }, description: "Any identifier: a UETR, an id, a `ref`, a MsgId, InstrId, EndToEndId, TxId or RtrId, or `height/index`." }
        - { name: iban, in: query, schema: { type: string }, description: "The IBAN, or other identifier, of the debtor's or the creditor's account." }
        - { name: account, in: query, schema: { type: string }, description: "The bank's own account on the ledger, such as B01-1. Only a row that is paid has one." }
        - { name: amount, in: query, schema: { type: string }, description: Such as 12.50. }
        - { name: counterparty, in: query, schema: { type: string }, description: "The other bank, such as B02." }
        - { name: direction, in: query, schema: { type: string }, description: "`sent` or `received`." }
        - { name: status, in: query, schema: { type: string }, description: "`ACSC`, `RJCT`, `PDNG`, or `queued` for those of the last that wait in the queue." }
        - { name: code, in: query, schema: { type: string }, description: "The reason of a rejection, such as AM04." }
        - { name: type, in: query, schema: { type: string }, description: "`pacs.008`, `pacs.009` or `pacs.004`." }
        - { name: date, in: query, schema: { type: string }, description: "The day of the row's `time` in UTC, such as 2027-01-31." }
        - { name: from, in: query, schema: { type: string }, description: "The earliest `time`, such as 2027-01-31T09:00:00Z." }
        - { name: until, in: query, schema: { type: string }, description: The first `time` that is left out. }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 500, default: 50 } }
        - { name: page, in: query, schema: { type: string }, description: "The last answer's `next_page`, from any of the bank's gateways." }
        - { name: xml, in: query, schema: { type: boolean }, description: Whether each row is to have its message. }
      responses:
        "200":
          description: One page of rows.
          content: { application/json: { schema: { $ref: "#/components/schemas/PaymentsFound" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/outcomes:
    get:
      operationId: pollOutcomes
      summary: Wait for the next final outcomes of payments, sent or received
      description: None is skipped, and one may come more than once. Store the cursor together with what you book.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - { name: cursor, in: query, schema: { type: string }, description: "The last page's, from any of the bank's gateways. With none it begins at the oldest outcome that is kept, and with `now` after the newest." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 2000, default: 256 } }
      responses:
        "200":
          description: The next outcomes, or none at the timeout.
          content: { application/json: { schema: { $ref: "#/components/schemas/PaymentOutcomes" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "410": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/queue:
    get:
      operationId: listQueue
      summary: The payments that wait, by payee and then by when they are due
      description: A page may have fewer than `limit`, so go on while it has `next`. To cancel one, cancel its id.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - { name: to, in: query, schema: { type: string }, description: Only those to this bank. }
        - { name: id, in: query, schema: { type: string, format: uuid }, description: Only those with this id. }
        - { name: after, in: query, schema: { type: string }, description: The `next` of the page before. }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 1000, default: 100 } }
      responses:
        "200":
          description: One page.
          content: { application/json: { schema: { $ref: "#/components/schemas/Queue" } } }
        "400": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/queue/release:
    post:
      operationId: releaseQueue
      summary: Let the payments go on that a restart ceremony holds
      description: First cancel each payment that you have heard end unpaid. The release is itself a cancel, and may be repeated.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Certified" }
        "202": { $ref: "#/components/responses/Pending" }
        "409": { $ref: "#/components/responses/Invalid" }
        "429": { $ref: "#/components/responses/Refused" }
        "503": { $ref: "#/components/responses/Refused" }
        default: { $ref: "#/components/responses/Error" }
  /v1/inbox:
    get:
      operationId: pollInbox
      summary: Wait for payments that other banks offer, their outcomes, and returns and recalls
      description: An offer comes until it has a verdict, and anything else until it is acknowledged. It takes the scope `pay`.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - { name: ack, in: query, schema: { type: integer, format: int64 }, description: "That of a page which is stored, so that its messages do not come again, except from another gateway or after a restart." }
        - { name: limit, in: query, schema: { type: integer, minimum: 1, maximum: 2000, default: 256 } }
      responses:
        "200":
          description: The next messages, or none at the timeout.
          content: { application/json: { schema: { $ref: "#/components/schemas/Inbox" } } }
        "409": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/inbox/{ticket}:
    get:
      operationId: getOfferOutcome
      summary: What became of a payment that any of the bank's gateways has handed out
      parameters:
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: Its final outcome.
          content: { application/json: { schema: { $ref: "#/components/schemas/InboxMessage" } } }
        "202": { description: It may yet be paid. }
        "400": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/inbox/{ticket}/proof:
    get:
      operationId: getOfferProof
      summary: The file by which `meridian verify` checks that outcome
      parameters:
        - $ref: "#/components/parameters/Ticket"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The receipt of the transfer or the cancel.
          content: { application/json: { schema: { $ref: "#/components/schemas/Proof" } } }
        "202": { description: It may yet be paid. }
        "400": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/pacs.008:
    post:
      operationId: submitPacs008
      summary: Pay the transactions of ISO 20022 messages, exactly once each
      description: >-
        While a transaction is PDNG, send the same document again. ACSC and RJCT are final. A transaction that differs
        from the one that used its id is RJCT AM05.
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
      requestBody:
        required: true
        description: One or more pacs.008 in any envelope. At most 8 MiB and 20,000 transactions.
        content: { application/xml: { schema: { type: string } } }
      responses:
        "200":
          description: A pacs.002.001.10 with the status of each transaction, in order.
          content: { application/xml: { schema: { type: string } } }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Invalid" }
        "409": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/pacs.008/transactions:
    post:
      operationId: submitPacs008Transactions
      summary: Pay pacs.008 transactions that the caller has read and hashed itself, as `meridian submit` does
      parameters:
        - $ref: "#/components/parameters/Timeout"
        - $ref: "#/components/parameters/Await"
        - $ref: "#/components/parameters/Label"
        - $ref: "#/components/parameters/After"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              maxItems: 20000
              items: { $ref: "#/components/schemas/Pacs008Transaction" }
      responses:
        "200":
          description: An outcome for each, in order. One that is on the ledger with a seal also has its `salt`. One that is not shown to be paid, though its id has applied, has `applied_at`. One whose original may have paid under another id has `similar_at`.
          content:
            application/json:
              schema:
                type: array
                items: { $ref: "#/components/schemas/Outcome" }
        "400": { $ref: "#/components/responses/Invalid" }
        "403": { $ref: "#/components/responses/Invalid" }
        "409": { $ref: "#/components/responses/Invalid" }
        default: { $ref: "#/components/responses/Error" }
  /v1/directory/reload:
    post:
      operationId: reloadDirectory
      summary: Read the table of BICs, member ids and IBANs again
      description: A file with a mistake gets 409, and the earlier table stays in use.
      responses:
        "200":
          description: How many identifiers the main file gives, and how many the file of changes sets or removes.
          content:
            application/json:
              schema: { type: object, properties: { identifiers: { type: integer }, changes: { type: integer } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/agents:
    get:
      operationId: getAgents
      summary: The ledger's register of agents, which says which bank pays a pacs.008 transaction
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: As a quorum confirms it now.
          content:
            application/json:
              schema:
                type: object
                properties:
                  time_ms: { type: integer, format: int64, description: The ledger time at which it held. }
                  cut_over:
                    type: [object, "null"]
                    description: The first block under version 3 of the rules. Null before it, and of height 0 on a ledger that began on them.
                    properties: { height: { type: integer, format: int64 }, time_ms: { type: integer, format: int64 } }
                  entries:
                    type: array
                    items:
                      type: object
                      properties:
                        type: { type: string, enum: [bic, member] }
                        system: { type: string }
                        identifier: { type: string }
                        first_day: { type: [string, "null"], description: A date. Null if it holds from the earliest. }
                        bank: { type: [string, "null"] }
        default: { $ref: "#/components/responses/Error" }
  /v1/keys/reload:
    post:
      operationId: reloadKeys
      summary: Take up the payment and gateway keys that are now in the gateway's files
      description: It answers once no batch signed by the old payment key can still apply. A key not in force gets 409.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Error" }
  /v1/acts:
    post:
      operationId: enactOwnAct
      summary: Have the ledger enact what the bank has signed alone, such as a change of its keys
      description: It needs no node of the bank's own, and may be repeated. An act that the members refuse gets 422 `act_refused`.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      requestBody:
        required: true
        content: { application/octet-stream: { schema: { type: string, format: binary } } }
      responses:
        "200":
          description: It has taken effect.
          content: { application/json: { schema: { type: object, properties: { status: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/snapshot:
    post:
      operationId: takeSnapshot
      summary: Put a consistent copy of the index of ids in the gateway's data folder, in place of the last one
      responses:
        "200":
          description: Where it is, to be copied elsewhere.
          content: { application/json: { schema: { type: object, properties: { folder: { type: string } } } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/status:
    get:
      operationId: getStatus
      summary: The state of the bank's gateway
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Error" }
  /v1/takeover:
    post:
      operationId: takeOver
      summary: Make this gateway the one that writes for the bank
      description: Answers once it is. After a 503 the takeover still goes on.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200": { $ref: "#/components/responses/Status" }
        default: { $ref: "#/components/responses/Error" }
  /v1/sign-offs:
    get:
      operationId: getSignOffs
      summary: Whether the bank is signed off, and how often that has changed
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: As of the newest height.
          content: { application/json: { schema: { $ref: "#/components/schemas/Presence" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sign-off:
    post:
      operationId: signOff
      summary: Have all the bank's gateways reject instant offers with AB08
      description: Offers that may wait go on waiting, and the bank can still pay. After a 503 it may yet take effect, so call again.
      parameters:
        - $ref: "#/components/parameters/Changes"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The ledger has it so. The bank's other gateways follow within a second.
          content: { application/json: { schema: { $ref: "#/components/schemas/Presence" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/sign-on:
    post:
      operationId: signOn
      summary: Take offers again
      description: After a 503 it may yet take effect, so call again.
      parameters:
        - $ref: "#/components/parameters/Changes"
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The ledger has it so. The bank's other gateways follow within a second.
          content: { application/json: { schema: { $ref: "#/components/schemas/Presence" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/limits:
    get:
      operationId: getLimits
      summary: The bank's limited tokens, and what each has used today
      description: A token with the scope `pay` but not `read` sees only itself.
      parameters:
        - $ref: "#/components/parameters/Timeout"
      responses:
        "200":
          description: The limits that this gateway has read from the tokens' files.
          content: { application/json: { schema: { $ref: "#/components/schemas/Limits" } } }
        default: { $ref: "#/components/responses/Error" }
  /v1/overview:
    get:
      operationId: getOverview
      summary: What the bank's page shows of this gateway
      responses:
        "200":
          description: Its `status`, the `accounts` that its settings name, and how the bank's `messages` have ended here.
          content: { application/json: { schema: { type: object, additionalProperties: true } } }
        default: { $ref: "#/components/responses/Error" }
  /:
    get:
      operationId: getPage
      summary: The bank's page, which asks for a token
      security: []
      responses:
        "200": { description: It holds no data., content: { text/html: { schema: { type: string } } } }
  /page/{file}:
    get:
      operationId: getPageFile
      summary: A script or a style sheet of the page
      security: []
      parameters:
        - { name: file, in: path, required: true, schema: { type: string } }
      responses:
        "200": { description: The file., content: { text/javascript: { schema: { type: string } }, text/css: { schema: { type: string } } } }
        default: { $ref: "#/components/responses/Error" }
  /health:
    get:
      operationId: getHealth
      summary: Whether every bank's gateway in this process is serving
      security: []
      responses:
        "200":
          description: Each bank can pay through it.
          headers:
            meridian-warming: { description: It is a spare that has yet to warm up., schema: { type: string } }
        "503": { $ref: "#/components/responses/Error" }
  /health/{bank}:
    get:
      operationId: getBankHealth
      summary: Whether one bank can pay through this process, for a load balancer
      security: []
      parameters:
        - { name: bank, in: path, required: true, schema: { type: string } }
      responses:
        "200": { description: The bank can pay through it. }
        default: { $ref: "#/components/responses/Error" }
  /livez:
    get:
      operationId: getLiveness
      summary: Whether the process works, with or without a quorum, for a supervisor
      security: []
      responses:
        "200": { description: No bank's loop is stuck. }
        "503": { $ref: "#/components/responses/Error" }
  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics. Off loopback they need a token, and leave out other banks
      responses:
        "200": { description: The Prometheus text format. }
        default: { $ref: "#/components/responses/Error" }
  /openapi.yaml:
    get:
      operationId: getOpenApi
      summary: This file
      security: []
      responses:
        "200": { description: This file. }
components:
  securitySchemes:
    token: { type: http, scheme: bearer }
  parameters:
    Id: { name: id, in: path, required: true, schema: { type: string, format: uuid } }
    Ticket: { name: ticket, in: path, required: true, schema: { type: string } }
    Day: { name: day, in: path, required: true, schema: { type: integer, minimum: 1 } }
    MinHeight:
      name: min_height
      in: query
      description: The answer holds at this certified height or a later one. If it cannot yet, the status is 503.
      schema: { type: integer, format: int64, minimum: 0 }
    OwnFloor:
      name: own_floor
      in: query
      description: The caller has seen no height above `min_height`, so the gateway need not confirm with a quorum that it is current. The read is still below no earlier answer of this gateway. A quorum is needed once after the gateway starts, and to call an id or a hold unknown. Without it the status is then 503.
      schema: { type: boolean }
    Timeout:
      name: timeout_ms
      in: query
      description: How long to wait. The default is 10,000 for a write or a hold's lookup, and 2,000 for another read.
      schema: { type: integer, minimum: 0, maximum: 600000 }
    Changes:
      name: changes
      in: query
      description: From `GET /v1/sign-offs`. If the bank has signed off or on since, the call changes nothing, and gets 409 `signed_since` unless the state is what it asks for.
      schema: { type: integer, minimum: 0 }
    Label:
      name: label
      in: query
      description: Names this request for another's `after`. Keep it when sending the request again.
      schema: { type: string, format: uuid }
    After:
      name: after
      in: query
      description: |
        Waits until the gateway has accepted all of the request with this label, so that the two apply in order. Leave
        it out once all earlier requests have final answers.
      schema: { type: string, format: uuid }
    Await:
      name: await
      in: query
      description: Which certificate to wait for. With `receipts` it is always the COMMIT certificate.
      schema: { type: string, enum: [first, commit] }
    KnownEpoch:
      name: known_epoch
      in: query
      description: |
        The newest epoch that the caller's verifier has checked. The answer then has each later handover once, in the
        first receipt or proof that needs it. Without this, each is self-contained.
      schema: { type: integer, format: int64, minimum: 0 }
    Receipts:
      name: receipts
      in: query
      description: Adds `receipt` to each certified outcome.
      schema: { type: boolean, default: false }
  responses:
    Outcomes:
      description: An outcome of any status for each element, in order.
      content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Outcome" } } } }
    Certified:
      description: "`applied`, `declined` or `cancelled`. It is final."
      content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
    Pending:
      description: It may yet apply. Send it again with the same id, or cancel it.
      content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
    Expired:
      description: The id is behind the bank's horizon. Nothing was sent, and only the feed shows whether it has paid.
      content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
    Conflict:
      description: The id was used with other fields. Nothing changed.
      content: { application/json: { schema: { $ref: "#/components/schemas/Outcome" } } }
    Refused:
      description: This request was not acted on, and is safe to send again.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    Invalid:
      description: Malformed, too large, or not this token's to do. Nothing changed.
      content: { application/json: { schema: { $ref: "#/components/schemas/Failure" } } }
    NotFound:
      description: Proven not to exist at the height `as_of`.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Error:
      description: 400 malformed, 401 no known token, 403 not this token's to do, 429 and 503 ask again.
      content: { application/json: { schema: { $ref: "#/components/schemas/Error" } } }
    Status:
      description: The gateway's state.
      content: { application/json: { schema: { $ref: "#/components/schemas/Status" } } }
  schemas:
    Account: { type: string, examples: [B07-123456], description: "The bank, a dash, and a number below 2^48." }
    Amount:
      type: string
      pattern: '^[0-9]+(\.[0-9]+)?$'
      description: With no more decimals than the currency has. Never a JSON number.
      examples: ["1250.00"]
    Transfer:
      type: object
      additionalProperties: false
      required: [id, from, to, amount]
      properties:
        id: { type: string, format: uuid, description: Chosen by the paying bank. It is forgotten only behind the bank's horizon. }
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        deadline_ms: { type: integer, format: int64, description: "Declined once ledger time, in ms since 1970, is later." }
        reference: { type: string, pattern: "^([0-9a-fA-F]{2}){0,32}$", description: Every member can see it. }
        linked: { type: boolean, description: This and the next element both apply or neither does. }
    Operation:
      type: object
      additionalProperties: false
      required: [kind, id]
      description: |
        Each kind takes only its own fields.

        | Kind | Fields |
        |---|---|
        | `transfer` | `from`, `to`, `amount`; optionally `deadline_ms`, `reference`, `linked` |
        | `cancel` | none |
        | `open`, `freeze`, `unfreeze`, `close` | `account` |
        | `hold` | `from`, `to`, `amount`, `expires_ms`; optionally `reference` |
        | `post_hold`, `void_hold` | `hold`, `from`, `to`, `amount`; optionally the hold's `reference` |
        | `approve_issue`, `approve_redeem` | `account`, `amount`, `reference`, `expires_ms`, `signature` |
        | `issue`, `redeem` | `account`, `amount`, `reference` |
        | `close_day` | `day` |
      properties:
        kind:
          type: string
          enum: [transfer, cancel, open, freeze, unfreeze, close, hold, post_hold, void_hold, approve_issue,
                 approve_redeem, issue, redeem, close_day]
        id: { type: string, format: uuid }
        account: { $ref: "#/components/schemas/Account" }
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        deadline_ms: { type: integer, format: int64 }
        expires_ms: { type: integer, format: int64, description: "Ledger time, in milliseconds since 1970." }
        reference: { type: string, pattern: "^([0-9a-fA-F]{2}){0,32}$" }
        linked: { type: boolean }
        hold: { type: string, format: uuid, description: The id that placed the hold. }
        signature: { type: string, pattern: "^[0-9a-fA-F]{128}$", description: The bank's treasury key's on an approval. }
        day: { type: integer, format: int64 }
    Position:
      type: object
      required: [height, index]
      properties:
        height: { type: integer, format: int64 }
        index: { type: integer }
    Hold:
      type: object
      required: [state, kind, id, from, to, amount, expires_ms, placed, as_of]
      properties:
        state: { type: string, enum: [open, posted, voided, expired] }
        kind: { type: string }
        id: { type: string, format: uuid }
        from: { $ref: "#/components/schemas/Account" }
        to: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        expires_ms: { type: integer, format: int64, description: "While it is open, the expiry that it has now." }
        reference: { type: string }
        placed: { $ref: "#/components/schemas/Position" }
        ended: { $ref: "#/components/schemas/Position" }
        as_of: { type: integer, format: int64 }
    Feed:
      type: object
      additionalProperties: true
      required: [entries, next_height, restarts, as_of]
      properties:
        entries: { type: array, items: { $ref: "#/components/schemas/FeedEntry" } }
        next_height: { type: integer, format: int64 }
        restarts: { type: integer }
        as_of: { type: integer, format: int64 }
    FeedEntry:
      type: object
      additionalProperties: true
      required: [height, index, event]
      description: "`day_closed` has only `day` and `time_ms` beside these. A transfer within the bank has two entries, the payer's first."
      properties:
        height: { type: integer, format: int64 }
        index: { type: integer }
        time_ms: { type: integer, format: int64, description: Ledger time in its block. Missing before version 3 of the rules. }
        event: { type: string, enum: [transfer, hold_placed, hold_posted, hold_voided, hold_expired, issue, redeem, day_closed] }
        id: { type: string, format: uuid, description: "For anything about a hold, the id that placed it." }
        side: { type: string, enum: [payer, payee] }
        account: { $ref: "#/components/schemas/Account" }
        counterparty: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        change: { type: string, description: "What it added to the balance: negative for a debit, or zero." }
        balance: { $ref: "#/components/schemas/Amount" }
        expires_ms: { type: integer, format: int64 }
        reference: { type: string }
        day: { type: integer, format: int64 }
    Queue:
      type: object
      required: [depth, oldest_ms, held, whole, payments]
      properties:
        depth: { type: integer, format: int64, description: How many wait in all. }
        oldest_ms: { type: integer, format: int64, description: The longest time for which one has been due. }
        held: { type: boolean, description: Whether any waits for its release after a restart ceremony. }
        whole: { type: boolean, description: False while this gateway may still be fetching payments from its twin or its backup store. }
        payments: { type: array, items: { $ref: "#/components/schemas/QueuedPayment" } }
        next: { type: string }
    QueuedPayment:
      type: object
      required: [id, type, to, account, amount, reason, queued, due, deadline]
      properties:
        id: { type: string, format: uuid }
        type: { type: string, description: "`pacs.008` or `pacs.009`." }
        to: { type: string, description: The payee's bank. }
        account: { $ref: "#/components/schemas/Account" }
        amount: { $ref: "#/components/schemas/Amount" }
        reason: { type: string, description: "What it waits for, such as `not_yet_due`, `its_turn`, `funds_short`, `payee_silent` or `held`." }
        queued: { type: string, description: In ISO 8601. }
        due: { type: string }
        deadline: { type: string }
        message_id: { type: string }
        end_to_end_id: { type: string }
        transaction_id: { type: string }
    Inbox:
      type: object
      required: [messages, ack]
      properties:
        messages: { type: array, items: { $ref: "#/components/schemas/InboxMessage" } }
        ack: { type: integer, format: int64 }
    Delivery:
      type: object
      additionalProperties: true
      required: [status, to, ref]
      properties:
        status: { type: string, enum: [delivered, pending] }
        reason: { type: string, description: "While it is pending: `in_inbox`, `not_reached` or `too_many_messages`." }
        to: { type: string }
        ref: { type: string }
    PaymentsFound:
      type: object
      required: [payments, as_of, complete]
      properties:
        payments: { type: array, items: { $ref: "#/components/schemas/PaymentRow" } }
        next_page: { type: string, description: Only if there are more. }
        as_of: { type: integer, format: int64, description: The height through which the record has the feed. }
        complete: { type: boolean, description: "False while it is still reading the feed, so that rows may be missing." }
    PaymentOutcomes:
      type: object
      required: [outcomes, cursor]
      properties:
        void_from_height: { type: integer, format: int64, description: "Only after a restart ceremony. What was told from this height on is void, unless it is told again." }
        outcomes: { type: array, items: { $ref: "#/components/schemas/PaymentRow" } }
        cursor: { type: string }
    PaymentRow:
      type: object
      required: [direction, id, ref, status, next, time, has_text]
      properties:
        direction: { type: string, description: "`sent` or `received`." }
        counterparty: { type: string, description: The other bank. }
        id: { type: string, format: uuid }
        ref: { type: string, description: "With the direction, it names the row." }
        amount: { $ref: "#/components/schemas/Amount" }
        status: { type: string, description: "ACSC, RJCT or PDNG." }
        code: { type: string, description: The ISO 20022 reason of a rejection. }
        reason: { type: string }
        next: { type: string, description: "What the bank is to do: `debit`, `release`, `resend`, `credit`, `credit_account`, `await_message`, `forget`, `wait` or `investigate`." }
        time: { type: string, description: "When it was paid, or else rejected, or else first seen, in ISO 8601." }
        height: { type: integer, format: int64 }
        index: { type: integer }
        account: { $ref: "#/components/schemas/Account" }
        counterparty_account: { $ref: "#/components/schemas/Account" }
        has_text: { type: boolean, description: Whether its message is here. Only then does it have the fields below. }
        type: { type: string, description: "`pacs.008`, `pacs.009` or `pacs.004`." }
        message_id: { type: string }
        other_message_ids: { type: array, items: { type: string }, description: Those of up to three resends. }
        instruction_id: { type: string }
        end_to_end_id: { type: string }
        transaction_id: { type: string }
        uetr: { type: string, description: A return has these four as it quotes them of its payment. }
        return_id: { type: string }
        original_id: { type: string, format: uuid, description: The payment that a return gives back. }
        settlement_date: { type: string }
        debtor_account: { type: string }
        creditor_account: { type: string }
        salt: { type: string }
        xml: { type: string, description: The message with this transaction alone. One that was paid unasked has none. }
    InboxMessage:
      type: object
      required: [type, from, ref, xml]
      properties:
        type: { type: string, description: "`pacs.008` for an offer, and `pacs.002` for an outcome. A `pacs.004` or `pacs.009` comes once it is paid. A `camt.056` or `camt.029` has only the required fields." }
        from: { type: string, description: The bank that sent it. }
        id: { type: string, format: uuid }
        original_id: { type: string, format: uuid, description: The payment that a pacs.004 returns. }
        ref: { type: string, description: The same in an offer and its outcome. Give it as a verdict's AcctSvcrRef. }
        amount: { $ref: "#/components/schemas/Amount" }
        account: { $ref: "#/components/schemas/Account" }
        deadline: { type: string, description: "Of an offer, by the ledger's clock, in ISO 8601." }
        salt: { type: string, description: "Of a message that pays, for `meridian verify`." }
        ticket: { type: string, description: Of an offer. }
        status: { type: string, description: "Of an outcome: ACSC or RJCT." }
        code: { type: string, description: The ISO 20022 reason of a rejection. }
        reason: { type: string }
        height: { type: integer, format: int64 }
        index: { type: integer }
        xml: { type: string }
    PairPosition:
      type: object
      additionalProperties: true
      properties:
        counterparty: { type: string }
        paid: { type: string }
        received: { type: string }
        net: { type: string, description: Received less paid. }
    NetPositions:
      type: object
      additionalProperties: true
      properties:
        bank: { type: string }
        day: { type: integer, format: int64 }
        first_height: { type: integer, format: int64 }
        last_height: { type: integer, format: int64 }
        paid: { type: string }
        received: { type: string }
        net: { type: string, description: Received less paid. }
        issued: { type: string }
        redeemed: { type: string }
        pairs: { type: array, items: { $ref: "#/components/schemas/PairPosition" } }
        date: { type: [string, "null"], format: date, description: "The day's date, if it had a schedule." }
        as_of: { type: integer, format: int64 }
    Ledger:
      type: object
      additionalProperties: true
      required: [currency, supply, day, voted_day, time_ms, as_of]
      properties:
        currency: { type: string }
        supply: { $ref: "#/components/schemas/Amount" }
        day: { type: integer, format: int64, description: The business day that is open. }
        date: { type: [string, "null"], format: date, description: "That day's date, if it has had a schedule." }
        closes_ms: { type: [integer, "null"], format: int64, description: "The ledger time at which it closes, or null if votes close it." }
        voted_day: { type: integer, format: int64, description: "The last day that this bank voted to close, or 0." }
        time_ms: { type: integer, format: int64 }
        as_of: { type: integer, format: int64 }
    Outcome:
      type: object
      additionalProperties: true
      required: [id, status, reason, height, index, replayed]
      properties:
        id: { type: [string, "null"] }
        status: { type: string, enum: [applied, declined, cancelled, pending, refused, unknown, conflict, invalid, expired] }
        reason: { type: [string, "null"], examples: [insufficient_funds, already_credited, acceptance_too_old, quota_exceeded] }
        height: { type: [integer, "null"], format: int64 }
        index: { type: [integer, "null"], description: The position among that block's operations. }
        replayed: { type: boolean, description: "False only for the call whose own attempt was certified. That answer can be lost, so book on the first outcome." }
        unused: { type: boolean, description: "True, with `refused`, if a quorum has confirmed since the call that the id is unused. Otherwise left out." }
        applied_at: { type: string, description: "HEIGHT/INDEX of the operation that was applied under this id with other fields." }
        certificate:
          type: [string, "null"]
          description: What a certified outcome rests on. `voted` and `locked` are early certificates, and as final as `commit`.
          examples: [voted, locked, commit]
        message: { type: string, description: "For `invalid`, the reason in words." }
        kind: { type: string, description: "For a GET, the operation's kind, unless it is a transfer. An applied `hold` moved no money." }
        as_of: { type: integer, format: int64, description: "For a GET, the certified height at which this holds." }
        scope:
          type: string
          description: "`attempt`, with `refused` and `unknown`: it speaks for this attempt alone, and another with the id may still apply."
        salt: { type: string, description: "For a pacs.008 transaction that is on the ledger with a seal." }
        from: { type: string, description: "For a pacs.008 transaction that is on the ledger with other accounts than were sent." }
        to: { type: string, description: "Given together with `from`." }
        receipt:
          description: Null if it could not be fetched in time. It can still be asked for by id.
          type: [object, "null"]
    Balance:
      type: object
      additionalProperties: true
      required: [account, balance, held, available, state, height]
      properties:
        account: { $ref: "#/components/schemas/Account" }
        balance: { $ref: "#/components/schemas/Amount" }
        held: { $ref: "#/components/schemas/Amount" }
        available: { $ref: "#/components/schemas/Amount" }
        state: { type: string, enum: [open, frozen, closed] }
        height: { type: integer, format: int64 }
        proof: { $ref: "#/components/schemas/Proof" }
    Proof:
      type: object
      description: A file for `meridian verify`. Its `format` says of which kind.
      additionalProperties: true
      properties:
        rules_version: { type: integer, description: "In a receipt, from version 5 of the ledger's rules on." }
        seen: { type: integer, format: int64, description: "For a transfer that the ledger checked for copies, the height up to which its payee had found none." }
        branch: { type: string, description: Given together with `seen`. }
        match: { type: string, enum: [half, equal], description: "Given together with `seen`. How much a credit must have to be a copy." }
    Status:
      type: object
      additionalProperties: true
      properties:
        bank: { type: string }
        payment_key: { type: string, description: The public key now in use. Only in the answer to a reload of the keys. }
        gateway_key: { type: string, description: The same for the gateway key. }
        not_reloaded:
          type: array
          items: { type: string }
          description: Why each changed token, TLS file or setting was not taken up. Only in that answer too.
        state: { type: string, enum: [opening, writing, spare, superseded, halted, stopped] }
        quorum: { type: boolean, description: Whether a new certificate arrived recently enough to accept writes. }
        can_pay: { type: boolean }
        problem:
          type: [string, "null"]
          description: >-
            Why it cannot pay: `no_quorum`, `opening`, `bank_suspended`, `key_not_in_force`, `key_unavailable`, `unknown_rules`, `chain_stuck`, `stalled`,
            `share_used_up`, `halted` or `stopped`.
        epoch: { type: integer, format: int64 }
        height: { type: integer, format: int64 }
        indexed_batches: { type: integer, format: int64 }
        chain_batches: { type: integer, format: int64 }
        build: { type: string, description: The gateway's release., examples: [4.0.0] }
        rules_known: { type: integer, description: The highest version of the ledger's rules that it knows. }
        signed_off: { type: [boolean, "null"], description: Null until this gateway listens for offers. }
        backup: { $ref: "#/components/schemas/Backup" }
        inbox: { $ref: "#/components/schemas/InboxProgress" }
        unreachable: { type: object, additionalProperties: { type: string }, description: The reason for each node. }
    Presence:
      type: object
      additionalProperties: true
      required: [signed_off]
      properties:
        signed_off: { type: boolean }
        changes: { type: integer, description: Only from `/v1/sign-offs`. }
    Limits:
      type: object
      additionalProperties: true
      required: [caller, tokens]
      properties:
        caller: { type: string, description: The name of the token that has asked. }
        tokens: { type: array, items: { $ref: "#/components/schemas/TokenLimits" } }
    TokenLimits:
      type: object
      description: A limit that the token does not have is left out.
      additionalProperties: true
      required: [name]
      properties:
        name: { type: string }
        accounts: { type: array, items: { $ref: "#/components/schemas/Account" } }
        max_amount: { $ref: "#/components/schemas/Amount" }
        max_per_day: { $ref: "#/components/schemas/Amount" }
        date: { type: string, description: "With `max_per_day`, the date in UTC of the ledger's time." }
        used: { $ref: "#/components/schemas/Amount" }
    InboxProgress:
      type: object
      description: Whether this gateway can be shown offers. Until it is `ready`, it leaves them to the bank's other gateways.
      additionalProperties: true
      properties:
        state: { type: string, enum: [unused, opening, migrating, restoring, reading, ready] }
        done: { type: integer, format: int64, description: "Rows while it is `migrating`, bytes while `restoring`, and the feed's height while `reading`." }
        of: { type: integer, format: int64, description: How many of those there are. }
    Backup:
      type: object
      description: Its newest whole automatic backup.
      additionalProperties: true
      properties:
        stale: { type: boolean, description: Whether it is over 30 minutes old. }
        age_s: { type: integer, format: int64, description: "Since it was taken, or since the start if there is none." }
        height: { type: integer, format: int64 }
        pending_bytes: { type: integer, format: int64, description: What the backup under way has yet to store. }
        problem: { type: [string, "null"], description: Why the last attempt failed. }
    Pacs008Transaction:
      type: object
      required: [content, date, created]
      additionalProperties: false
      properties:
        id: { type: string, format: uuid, description: Its UETR. Without it give identifiers. }
        identifiers:
          type: string
          description: With no UETR or with a TxId, its MsgId, InstrId, EndToEndId and TxId in form NFKC, with a line feed between two. With no UETR, the outcome has the id that follows from them.
        place: { type: integer, minimum: 1, description: Among its message's transactions that have these very identifiers. }
        twin: { type: boolean, description: Whether another transaction of its message has the same derived id. }
        former_twin: { type: boolean, description: "Whether another has the same four identifiers, surplus spaces aside." }
        crowd: { type: integer, format: int64, minimum: 0, description: "Stands for those of its message that have its EndToEndId and amount, if any two could be taken for copies: see docs/formats/post.md." }
        date: { type: string, description: "Its IntrBkSttlmDt, or empty." }
        created: { type: string, description: "Its message's CreDtTm, or empty." }
        duplicate: { type: boolean, description: Whether its business header flags it as a duplicate. }
        content: { type: string, pattern: "^[0-9a-f]{64}$", description: The hash of the transaction's content. }
        former_content: { type: string, pattern: "^[0-9a-f]{64}$", description: "The same as release 3.0.0 had it, if that differs." }
        from: { type: string }
        to: { type: string }
        amount: { type: string }
        deadline_ms: { type: integer, format: int64 }
        obstacle:
          type: string
          description: Why it cannot be paid, such as wrong_currency. Without one, from, to and amount are needed. With foreign_account it only asks whether this bank has paid the transaction.
        other_contents:
          type: string
          pattern: "^([0-9a-f]{64}){1,12}$"
          description: Its content with the element names of other versions of the schema, one after another.
        version: { type: integer, minimum: 1, maximum: 255, description: "Its schema's version, if it has an element that another version has reshaped." }
        listed: { type: boolean, description: Whether a row of the directory gave one of its accounts. }
        agent_bic: { type: string, description: "The BIC in its DbtrAgt. Give all that DbtrAgt has, and at least one field, which may be empty." }
        agent_system: { type: string, description: The ClrSysId in its DbtrAgt. }
        agent_member_id: { type: string, description: The ClrSysMmbId/MmbId in its DbtrAgt. }
        agent_other_scheme: { type: string, description: The Othr/SchmeNm in its DbtrAgt. }
        agent_other_id: { type: string, description: The Othr/Id in its DbtrAgt. }
        instructing_bic: { type: string, description: "These five give its InstgAgt likewise, if it has one." }
        instructing_system: { type: string }
        instructing_member_id: { type: string }
        instructing_other_scheme: { type: string }
        instructing_other_id: { type: string }
    Error:
      type: object
      additionalProperties: true
      required: [error, message]
      properties:
        error: { type: string, description: A stable code. }
        message: { type: string }
        as_of: { type: integer, format: int64 }
    Failure:
      type: object
      additionalProperties: true
      description: An outcome that is not certified, an error, or both in one.
      properties:
        id: { type: [string, "null"] }
        status: { type: string }
        reason: { type: [string, "null"] }
        scope: { type: string }
        height: { type: [integer, "null"], format: int64 }
        index: { type: [integer, "null"] }
        replayed: { type: boolean }
        certificate: { type: [string, "null"] }
        error: { type: string }
        message: { type: string }
