# Messages that nobody acknowledged were deleted

**Found by** three model-run tests independently: of messages, of clients' records and of the manual.

**How it showed.** A system polled for 78 s without passing `ack`. A recall, a paid return and its `ACSC` were then gone from both banks' disks, and a resend got `delivered`.

**Cause.** The tray removed a message at its fourth handing, through the same callback as an acknowledgement. That rule was made for outcomes, which a ticket can bring back, and notices inherited it.
Outcomes had two more silent ends: beyond 50,000 the oldest went, and a gateway that started told only of the last ten minutes by its own clock.

**Fix.** `Courier.Reach` states a message's life once, and the tray removes nothing by itself.

- A message comes again after 3 s, 15 s and then every 30 s. Repeats have their own turn in a page, so they keep nothing new out.
- Credits need no store, since the feed has them. `Outcomes` keeps a mark on disk below which all were acknowledged, and reads again what a restart or a full tray has left out.
- With 100,000 outcomes unacknowledged, a gateway takes no new pacs.008.
- `message inbox` noted a message as stored before it had written it, so after a failed write it could acknowledge the other gateway's copy. That was found by reading, and has no test.

**Not chosen.** Keeping the mark as the position of the index of credits, as before. That index has no log, so a crash loses the mark, and a gateway that nobody polls would read ever more of the feed at each start.

**Cost.** A system that never passes `ack` gets everything again and again. One small synced file a second while credits are acknowledged. After a crash, those above the mark come twice.

**Test.** `MessageLifeTest`, `TrayTest`, `OwedCreditsTest`, `MessageSeedsTest`.
