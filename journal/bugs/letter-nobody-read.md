# A return was paid under a letter that its receiver could not read

**Found by** an independent test of the clients, which spoilt 3,000 messages.

**How it showed.** A return's header had the namespace of a pacs.002. It was paid and `ACSC`, and its receiver dropped every copy of its letter.

**Cause.** The sender took a message's type from its outermost element, and wrote the letter in the namespace of the header. The receiver took the type from that.

**Cure.** `Posted.readableLetter` reads each return, pacs.009 and recall back before anything is claimed. If the header's namespace will not do, it tries the type's own, and otherwise refuses the request. Refusing at once would have left the returns that were already paid so with no way to be delivered.
`Courier.save` also checks the very seal that is about to be signed, which stops a repeated row.

A receiver that cannot read the letter of a credit hands it over beside that credit's pacs.002. A new `type` would have stopped the released TypeScript client at that page, and the type pacs.004 would have had systems book from a text that nothing proves.

**Cost.** The sender reads each such transaction twice more. A pacs.008 is not read back, since only its payee's signature over what it has read can pay it.

**Test.** `SafeLettersApiTest` and `UnreadLettersTest`.
