# `add-spare` made a spare that could not start

**Found by** a model-run test of the operator's tools.

**How it showed.** With a relative `client_ca`, the new spare looked for it in its own folder.

**Cause.** The setting was missing from the list of paths that are rewritten for the new folder.

**Fix.** It is on the list.

**Test.** `EditedSettingsTest.commandsFollow…`.
