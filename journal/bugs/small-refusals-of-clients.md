# Five small faults of the clients

**Found by** a model-run test of the clients, on real processes. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| An SDK write with a null `Await` stopped a spare | It was first used on the gateway's loop | The caller gets the exception | `WaitingCallsTest.aWriteThatNamesNoCertificateFailsInItsCallerAndNotInTheSpare` |
| `pay --timeout 700` got a 400 | It went whole into `timeout_ms` | One call waits ten minutes at most | `OtherGatewayTest.aLongTimeoutAsksNoGatewayForMoreThanItAllows` |
| A dry run called a reserved id `valid` | Only the gateway checked | The row is `invalid_id` as it is read | `TransferCsvTest.aRowWithAReservedIdIsInvalidBeforeAnyGatewaySaysSo` |
| A ledger in JPY refused `¥1250` | The symbol was not listed | It is | `SpellingsTest.yenMayHaveTheirSymbol` |
| `meridian-verify` refused a file with a byte order mark | It read plain UTF-8 | It heeds the mark | `command.test.ts` |
