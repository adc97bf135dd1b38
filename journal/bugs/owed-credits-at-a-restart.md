# A restart dropped the credits that an inbox had owed for ten minutes

**Found by** a model-run test of the gateways.

**How it showed.** A system accepted 20 offers and went down. Its gateways were restarted over ten minutes later, and never told of the credits.

**Cause.** A gateway read the owed part of the feed again, and then left out whatever was older than ten minutes.

**Fix.** [The mark](unacknowledged-messages-deleted.md) alone says what is owed. The ten minutes apply only to a gateway that has none. At an upgrade the old index's position becomes the mark.

**Cost.** Release 4.0.0 saves that position only with each 4 MiB of its index, and not at a stop. So an upgrade repeats the acknowledged credits since then.

**Test.** `MessageLifeTest.afterALongStopExactlyTheUnacknowledgedCreditsAreTold`, and `InboxMarkTest`.
