# A proof did not say that its acceptance had ended, or that its message was another bank's

**Found by** a model-run reading of `verify`.

**How it showed.** A payer could pay long after an acceptance had ended, and `verify` said only that the payee had accepted. And a bank's own cancel of a UETR passed, with no remark, beside a message that names another payer.

**Cause.** Neither the acceptance's last time nor the message's payer was compared with the receipt.

**Fix.** `verify` says both, and the SDK gives no verdict for the first.

**Not chosen.** Refusing the file. Honest gateways write both kinds: when a copy with a later deadline was paid through another gateway, and when an agent has moved.

**Test.** `SdkMessagesTest.anAcceptanceThatHadEndedIsNoConsentToTheTransfer` and `aBanksOwnCancelDoesNotPassForTheRejectionOfAnothersMessage`.
