# A rejected announcement got its cover's status

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** A pacs.008 with `COVE` was `RJCT AG03`. A pacs.028 for it got `PDNG`, and `ACSC` once the cover was paid.

**Cause.** The rejection has an id of its own, and only the UETR was looked up.

**Fix.** A request for a pacs.008 looks at both, and gets the rejection. Once the UETR is used too it gets `ambiguous_original`, unless it gives the rejection's place.

**Not chosen.** Keeping `RJCT` after the UETR has paid. The ledger does not show whether a cover paid or a corrected pacs.008 did, and `RJCT` of the latter would have it paid again.

**Cost.** One more lookup for a request by UETR.

**Test.** `StatusRequestsApiTest.anAnnouncementIsRejectedAndNeverSettledByItsCover`.
