# A repeated row paid a return whose message never came

**Found by** an independent test of the clients.

**How it showed.** A file had each row twice. After an outage 8 to 19 of 200 returns were paid with no message.

**Cause.** The second row paid while the first was pending. Its content counts the first row, so no letter opened its seal.

**Fix.** A later row with the id of an earlier one only looks at that id. A correction must therefore come in a request without the faulty row.

**Test.** `ReturnCopiesApiTest.aLaterRowWithTheIdOfOneThatIsPendingDoesNotPay`.
