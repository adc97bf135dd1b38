# Accounts were named by a roster that nobody had proven

**Found by.** Model-run tests of the operator's tools and of the clients.

**How it showed.** With two names swapped in `roster.json`, a starting gateway paid Cedar for Birch and answered `applied`. With an old roster, a paid transfer to a bank that had joined was `invalid`, over HTTP and in `submit`, and a sound pacs.008 was rejected for good. A gateway that had been away ignored a fresh file, and never connected.

**Cause.** One roster served both to open connections and to read accounts. It came from a file until a node proved one, and the choice between the kept one and the file was a guess.

**Fix.** A gateway's roster is the founding one until it has proven another, and again after a restart ceremony. The file and the kept roster only say whom to dial, and take turns until a quorum answers. Before a bank is called unknown, the call is read again under a roster that a quorum has confirmed since it arrived, or gets 503. Feed pages and receipts wait for the names that they need. Letters between twins are checked only against a proven roster, since the file could name a payment key too. `submit` takes its roster from `GET /v1/roster`, and sends nothing if a bank is in doubt. `roster export` takes the handovers from there.

**Test.** `UnprovenRosterTest`.

**Cost.** A call that names an unknown bank takes two more round trips, and each `submit` one more call. With no quorum, a gateway that has just started answers `PDNG` for pacs.008, and 503 for banks that joined later.

**Wrong guess.** The first fix gave 503 for a pacs.008 with an unknown bank and no quorum. `IsoApiTest` rightly wants `PDNG`.
