# A deposed writer called a paid transfer unknown

**Cause.** A life's open ids end with it, also those that its index has yet to take. With no quorum and no writer, a resend of one found nothing.

**Fix.** While the index is behind, such a gateway says `pending`. `FailoverTest` has the case.
