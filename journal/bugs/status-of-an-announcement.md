# A rejected announcement got its cover's status

**Found by** a model that used 4.0.0 by its manual.

**How it showed.** A pacs.008 with `COVE` was `RJCT AG03`. A pacs.028 for it got `PDNG`, and `ACSC` once the cover was paid.

**Cause.** The rejection has an id of its own, and only the UETR was looked up.

**Fix.** A request for a pacs.008 looks at both, and gets the rejection. A long seal shows that a pacs.009 paid the UETR, so the rejection then stays, with a warning. After any other use of the UETR the answer is `ambiguous_original`, unless the request gives the rejection's place.

**Not chosen.** Keeping `RJCT` whatever has paid the UETR. A short seal does not show whether a cover paid or a corrected pacs.008 did, and `RJCT` of the latter would have it paid again.

**Cost.** One more lookup for a request by UETR.

**Test.** `StatusRequestsApiTest.anAnnouncementIsRejectedAndNeverSettledByItsCover`.
