# A pacs.028 said `not_settled` of what had settled

**How it showed.** A payee asked by `OrgnlUETR` alone, and heard `not_settled` for a payment that it had received. A request for a return by the return's own id heard the same, and one by its place got 400.

**Cause.** A request was read in one way: one direction, and for a return one meaning of the id. Finding nothing there was taken for proof that nothing had settled.

**Cure.** Before it denies anything, `Statuses` looks in both directions. It gives the status if the request's place or agents single the leg out, and otherwise `other_direction`. For a return it also tries the quoted id and place as the return's own, where the long seal shows that it is one. A request with no `RtrId` that finds nothing gets `unknown_without_return_id`.

**Test.** `StatusOfEitherSideApiTest`.
