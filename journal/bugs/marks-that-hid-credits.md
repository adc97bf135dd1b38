# A missing or foreign mark hid unacknowledged credits

**How it showed.** One bank's `inbox-mark` was replaced by that of another bank of the same process. On real processes, 244 of 640 payments were then `ACSC` for the payer and never told in full to the payee. A gateway that had lost its data folder likewise passed over unacknowledged credits that were more than ten minutes old.

**Cause.** The mark's checksum did not say whose it was, and the copy was read only if the first file failed. With no mark, a gateway assumed that it was new, and that another had told of the older credits.

**Cure.** The copy names its owner, and the earlier of the two marks counts. With no mark, every credit is owed. So every mark now says something true of the whole bank, and any of its gateways can use it. Each minute it goes to the backup store under a keyed seal, and a new data folder begins there.

| A new data folder | Could lose | Would repeat |
|---|---|---|
| Begins ten minutes back, as in 5.0.0 | All older credits that are unacknowledged | Ten minutes |
| Owes everything | Nothing | The bank's whole history, at each new spare |
| Takes the store's mark, and else owes everything (chosen) | Nothing | About a minute, if the gateways share a store |

A gateway cannot tell whether it is a new spare or has lost its disk. Nor would that help, since a new spare may be replacing a gateway that is lost.

**Test.** `MarkCopiesTest` and `DamagedSpoolTest.aGatewayThatHasLostEverythingOwesEveryCreditHoweverOld`.
