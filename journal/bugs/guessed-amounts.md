# `submit` paid a cut amount, and guessed at one with three decimals

**Found by** a model-run test of the tools, in yen and in dinars.

**How it showed.** `17000` cut to `17` was paid on a ledger with no decimals. With three decimals, `75.000` was paid as
75 in a file that also had `1.250.000`.

**Cause.** A cut amount was noticed only if its decimals were unlike the other rows'. And `75.000` is the ledger's own
spelling, so it was never doubted.

**Fix.** With no last line end and no `--total`, an amount must show by itself that it is whole: by quotes, its
currency, or all its decimals. `75.000` is refused if another row has points between thousands or a decimal comma, or if
the file is not separated by commas and no row has a clear decimal point.

**Test.** `CsvInputTest`.

**Cost.** A whole file that ends in `1250` needs a line end added.

**Not chosen.** Refusing every `75.000` would refuse the ledger's own exports.
