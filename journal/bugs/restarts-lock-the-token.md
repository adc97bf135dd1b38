# Restarts with a stale PIN could lock a hardware token

**How it showed.** A node that cannot log in exits, and its supervisor starts it again. Four starts gave the token four wrong PINs.

**Cause.** A refusal was remembered only in memory, and by the library's path.

**Fix.** `RefusedPins` notes a refusal on disk, by the token's identity and a hash of the PIN. The file's time would not do, since a supervisor may write a secret anew at each start. Processes that share a folder log in by turns. Nobody logs in while the token shows `CKF_USER_PIN_FINAL_TRY`. An exit code that stops systemd's restarts would not have helped containers.

The first fix still spent a try for each process in two cases. A turn lasted 5 s, so a token that took 7 s to refuse got the PIN from all three nodes that started together. A turn now lasts as long as a login may, counted from the lock's time. And every running process tried again when the file was written anew. A note now also says which writing was tried.

With it, a search for a key now goes on until the library has no more, and a new pair gets a `CKA_ID`.

**Left as it is.** A spare's forwarded payments, a backup's manifest and a page of stored segments are signed whole, and can pass the 16,000 bytes that AWS CloudHSM takes. Signing their hash instead is a new signed form, which the previous release could not check.

**Tests.** `LoginTest`, `SlowLoginTest`, and three cases of `DeviceKeysTest`.
