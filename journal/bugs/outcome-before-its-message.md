# The inbox gave outcomes of what the bank had not seen

**How it showed.** A return's `ACSC` came before its pacs.004, and the manual's samples credited a `ref` under which nothing was stored. A payee also got `RJCT` for offers that it was never handed.

**Cause.** The feed has a credit before its message can arrive. Rejections were told by every gateway that had admitted the offer, in case another had handed it out.

**Cure.** `Tray` keeps such a credit behind its message. It waits at most 10 s for a message that is not there, since another gateway may have delivered it, and every credit must be told. So the order is not certain, and the samples no longer rest on it. A rejection is told only where the system has seen the offer, and elsewhere by ticket.

**Test.** `VerdictsApiTest`.
