# Four banks could shut a fifth out of payments by message

**Found by** a model-run test of what one bank can do to the others.

**How it showed.** Four participants each made 64 MiB of offers that were open for 50 minutes. The payee rejected them at once, and still dropped every other bank's offers until they lapsed.

**Cause.** The exchange had a room of its own, which refused everybody once its sum was reached. A rejected offer kept its text.

**Fix.** All its rooms go by `SharedRoom`. Half of each is assured to the banks in equal parts, of at least 16 KiB, and the largest holders are refused first. Nothing is evicted. A rejection frees the offer's text.

**Cost.** Among thousands of banks an assured part holds only a few offers at a time, and no very large one. A bank is down to that only while about ten others flood the same payee.

**Test.** `HostileLettersTest.banksThatFillTheRoomLeaveEveryOtherItsShare`.
