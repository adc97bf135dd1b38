# One short letter ended another bank's exchange

**Found by** a model-run test of what one bank can do to the others.

**How it showed.** An offer of `<Document/>` threw away the payee's open offers and inbox, each time, and the log did not name its sender.

**Cause.** The readers of letters caught only the exceptions that they expected, and this was a `NoSuchElementException`.

**Fix.** Whatever is thrown while a letter is decoded, parsed, translated or acted on costs that letter. `Unreadable` logs its sender, once in ten seconds for each bank.
A failure of the gateway's own index still ends the life, at the next page of the feed.

**Test.** `HostileLettersTest.aLetterThatCannotBeReadCostsOnlyItself`.
