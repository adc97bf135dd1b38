# A copy in a bulk paid again beside a neighbour

**Found by** a model-run test of the rule for copies, before its release.

**How it showed.** Of two payments with one amount and different `InstrId`s, one lost its UETR and paid again.

**Cause.** It ignored every name of its neighbour's kind.

**Fix.** Only a neighbour that agrees in the `InstrId` counts. [The design](../copies-by-name.md) has the options and the cost.

**Test.** `ResendsApiTest`.
