# Offers' parties stayed in a backup until it was deleted

**How it showed.** A gateway got yesterday's data folder back, or lost its folder while its backup store was briefly away. A return that quoted the debtor's IBAN then stayed `PDNG unknown_account`, although a backup had the parties. `DamagedStoreTest` found the same in two of its first twelve seeds.

**Cause.** Only a store with no position, or one far behind, was restored. Any other read the feed, which has no parties. An older folder also had its backups' origin, so it outgrew and replaced the newer ones.

| Option | Verdict |
|---|---|
| Wait for the backup store at each start | An outage there would keep offers away |
| Restore whenever a backup reaches further | The store may have caught up before the backup store answers |
| Give each backup a number, which the store notes first, and take in the parties of any whose number it lacks | Chosen. It covers both cases, and a restore by hand |

**Cure.** `BackupOrigins` has those numbers. Once a gateway has caught up, it looks once in each opening of its store. It fetches such a backup whole, since a manifest does not say which files have parties, and only if that takes at most half of the free space. Two gateways with the same folder's path and `spare` setting would each fetch the other's backup after a start.

**Test.** `StoreBackupsTest.aStoreThatWasNotRestoredTakesThePartiesOfItsBackupLater` and `DamagedStoreTest`.
