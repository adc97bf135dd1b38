# `submit` paid by another directory than the gateway

**Found by** a model-run test of the fix to [the setting `data`](ceremony-ignores-data-setting.md).

**How it showed.** A bank's settings named a genesis in another folder. After an IBAN had moved in the directory there, `submit` paid its former account. `restart report` did not keep the gateway from starting.

**Cause.** A process looks for `directory.csv`, `roster.json` and `restart.pending` beside its own genesis. Commands used the folder of `cluster.json`.

**Fix.** `Cluster.besideGenesis` asks the processes' settings. `submit` refuses a pacs.008 if the folder's gateways read different directories.

**Test.** `EditedSettingsTest.submitAndTheCeremonyUseTheFolderOfTheGatewaysGenesis`.
