# Ordinary files were refused, and one was misreported

**Found by** a model-run test of the clients.

**How it showed.** A pacs.008 in ISO 20022's own envelope or from a pipe was refused, as was a file name with an accent
under cron. `24:00:00` and ten decimals in a time got `RJCT DT01`. A row that a CSV had twice was shown as applied
twice.

**Cause.** The envelope's namespace looked like a message's. The file was opened twice. The POSIX locale gives Java only
ASCII names. Java's times are narrower than the schema's. The gateway replays a repeated row.

**Fix.** `nvlp` is an envelope, the file is opened once, the launcher picks `C.UTF-8`, and both times are read. A second
row with the same place in the ledger is a `conflict`.

**Test.** `Pacs008Test` and `HeldIdsTest`.

**Cost.** The launcher runs `locale` once.
