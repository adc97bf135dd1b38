# Two offers that end in `AB05` needlessly

Both are open, and marked `@KnownBug` in `ReturnsTest`. Nothing is paid, and both banks agree.

| Cause | What a cure needs |
|---|---|
| A woken gateway reads its whole feed before it accepts a pacs.009 | A longer deadline for that. Accepting sooner could credit one payment twice |
| A verdict is sent once, and is lost if its line is silent for 3 s. The offer was acknowledged, so it is not repeated | The payer repeats open offers, or the payee its verdicts on a new line |
