# A swap for slowness crowded a site, whose loss then stopped the ledger

**Found by** an independent test of the core, on real processes.

**How it showed.** Four seats were in four sites, and the standby shared the first. One member's syncs took 60 ms for 20 s, and the standby took its seat. When the first site went dark,
the ledger stopped, although three sites with sound nodes were up.

**Cause.** A standby only had to be more punctual. Crowding merely broke ties, which is right only for a leaver that no longer votes.

**Fix.** `Seating.isExposedBy` says whether a move leaves one more site with over f seats. Members neither complain of a slow member for such a standby nor choose it, also beside the other
moves of one act. The standby does not attest either, since a complaint names no standby and a liar could otherwise seat it. No rule of the ledger changes.

We first meant to compare `Crowding`, the seats beyond f. That misses a case: a seat that goes from a site with f+2 to one with f leaves that sum as it was, and exposes a second site. A swap for
crowding could make just that move, to leave a shared machine. So the measure is the number of exposed sites, and swaps for crowding go by it too.

**Cost.** A member that is very late stays, with an alarm, if every standby would expose a site. A rested or suspended member still goes to such a standby if there is no other, since it is about to be
switched off or is not trusted.

**What is left.** A lying leader can put two moves in one act that are each harmless and together expose a site. A standby of an earlier release attests as before.

**Test.** `ExposedSitesTest`. Five of its six cases failed before.
