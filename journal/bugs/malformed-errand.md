# A malformed message between two gateways stopped the process

**Found by:** reading the gateway's code.

**How it showed:** in the simulator, a letter under a bank's own payment key with a broken errand in it threw on the loop, which ends the process for all its banks.

**Cause:** errands were trusted once their letter's signature was good.

**Fix:** both ends drop an errand that does not decode, or that does not fit its operations.

**Test:** `MalformedErrandsTest`.

**Cost:** none.
