# A ticket stayed 202 after the payer's failover

**Found by** model-run tests of messages and of clients' records.

**How it showed.** The payer's spare took over and paid. The payee asked by ticket about a cancelled offer, and got 202 for good.

**Cause.** Only a running exchange answers an inquiry, and an inquiry did not knock. The seeds could not see it, since they started an exchange at every writer.

**Fix.** An inquiry knocks. A knock's time is now read from one clock: a pacs.009 gave a ledger time, which was compared with the gateway's own.
A woken gateway with another salt secret still did not know the voucher, so it now looks for the bank's deposit first.

**Cost.** A woken gateway reads its feed, and listens for ten minutes.

**Test.** `MessageLifeTest.aTicketEndsThoughThePayersNewGatewayHasNeverUsedMessages`.
