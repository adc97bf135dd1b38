# A message that no disk had was acknowledged

**Symptom.** With failing disks, a return was `ACSC` and a recall `in_inbox`, and a restart would lose their messages. One failed read deleted a message's file.

**Fix.** The receiver acknowledges only what it has saved or handed out. The sender answers `PDNG`, `message_not_saved`, until either disk has it. Both try writes and reads again. `ReturnsTest` has the cases.
