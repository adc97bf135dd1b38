# A hold's lookup gave an expiry that it no longer had

**Found by** a model-run test of disks, from the code. Two later tests showed it.

**How it showed.** After `hold_life_millis` was lowered, the payee read an expiry of the next day, and 40 s later its posting was `unknown_hold`.

**Cause.** The lookup knew only the feed, and shortening a hold makes no entry there.

**Fix.** For an open hold the gateway has its record in the state proven, which only its two banks may ask for. A new kind of feed entry would have changed every reader. Not shortening holds would have taken a promise away. Until the switch to version 4 of the rules, a node may not know the question, so the old expiry is still given.

**Cost.** One more round trip for an open hold.

**Test.** `TrueTermsTest.theBanksOfAHoldAndNoOtherLearn…`.
