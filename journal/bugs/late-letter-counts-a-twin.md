# A late letter of a spare's former self was counted as a third gateway, for ever

**Found by** a model-run reading of the gateways, and then shown in the simulator.

**How it showed.** A spare restarted, and letters of its old process reached the writer after the new one's. From then on no resend was answered `replayed: false`, until the file `twins` was deleted.

**Cause.** The writer counted the spares whose letters it heard in overlapping spans. A member can delay or repeat a letter, so that does not show that they ran together.

**Fix.** Any letter still proves one twin. More are counted only if they answer the same question, which the writer asks while it has more guests than its count.

**Test.** `FirstAnswersTest.lateLettersOfASparesFormerSelfCountAsNoThirdGateway`.

**Cost.** A third gateway that no settings count is remembered only after a round trip, and not from its first letter.
