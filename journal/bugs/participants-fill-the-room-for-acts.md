# Some participants could keep the others from changing their keys

**Found by** the work on [participants](../governors-and-participants.md), which accepted it as a price.

**How it showed.** By the rules: about 220 participants could keep 8,192 proposals unexpired, and no participant could then revoke a
stolen key without the governors.

**Cause.** The room had a bound for the whole, and no part for each.

**Fix.** Under version 4 of the rules each participant has four acts beyond the room, which replace two keys. It regains one in two
days, and all at a readmission. The governors' and the consortium's rooms grow by as much, so those acts take nothing from them.
A proposal is now remembered by half of its hash, so the longest list is about as large as before.

**Not chosen.** A whole day's ration for each of 4,096 banks would not fit in a snapshot's manifest.

**Cost.** A bank could find two proposals of its own with one short id for 2^64 work, and so block its own second.

**Test.** `AdmissionRulesTest.aParticipantCanReplaceItsKeysThoughTheOthersHaveFilledTheirRoom`.
