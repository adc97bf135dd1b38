# A payment that was due later could never pay

**How it showed.** A message with a `FrTm` or a later settlement date was `not_yet_due`, and its resend `RJCT TM01` once it was due. After
a close at 18:00, the ledger's own open date was `not_yet_due` until midnight.

**Cause.** The limit ran from the stamp, or from `AccptncDtTm`, whenever the payment was due. A date was due only at its sender's midnight.

**Fix.** `Timetable` runs both limits from the due time if that is later. A date is also due once its business day is
[proven to be open](moved-close.md). A payee does not judge that. Before
version 4 of the rules midnight still counts, since copies of those payments are sought only from then on.

**Test.** `DueTimesTest`.
