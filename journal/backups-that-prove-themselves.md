# A backup goes only when another has all of it

**The problem.** Independent tests of the backups showed eighteen bugs on real processes. Most had one of four causes: a gateway was named by a setting that a takeover changes, the three series had three rules of trust, an absence passed for "there was nothing", and age alone could end a backup.

**The rules now.**

1. A gateway's name is the `name` in its settings (`GatewayName`).
2. A piece proves itself, so messages, parties and the mirror's rows are taken from any list. All that a list *says*, which is its maker, time and origin, counts only if the salt secret has sealed it or the present payment key has signed it (`BackupShelf.isAuthentic`). Ids and views still need the present key.
3. A backup is deleted only if a newer one that contains it has been read back. Time can only delay that, and the delay for another gateway's backup also counts this process's running time (`Vigil`).
4. A backup by hand has one sealed list of all its files (`BackupParts`).

| Option | Verdict |
|---|---|
| One manifest for the ids, tables and messages of an automatic backup | Not built. A return waits for the backup of its message, which must not wait for gigabytes of tables. The parts are each safe at any age, so none can lack another |
| A new version of the manifest, with a field for the seal | The preview of 6.0.0 shares the store during an upgrade. It removes no piece while any manifest is unreadable to it, and deletes that manifest after a day |
| The seal as the name of an empty file in the list | Chosen. The preview reads it as one more file |
| Believing the credits on the secret's word too | By default the secret follows from the first payment key, so a thief of that key could forge credits after a rotation |
| An id that is drawn once and kept in the settings | Settings that are written by hand would lack it, and a copy of them would share it, just as with a name |
| A name that also has the folder's path | A move would then disown the backups |
| Reading every manifest at a restore | A bucket that refuses deletes gains 43,000 a month. The name of a manifest now says which *run* it is of, and only the newest whole one of each run is read. A pile of 300 takes fewer than ten reads |

**Twins with one name.** Nothing can tell a new twin with its writer's name from that writer's replacement, so it takes the writer's mark once. After that each store has its own *line*, neither deletes the other's backups while it runs, and a wiped one takes the lower mark.

**What cannot be told apart.** A backup that a crash left unfinished looks like one whose pieces the store withholds. Both are kept until a running process has failed to read them for seven days. Only one whose pieces are listed raises a problem.

**Wrong at first.** A list that was misread with one bit flipped still counted in a sweep, which then removed the piece that the true list names. Its origin was also noted as taken in, although a flipped name could hide a file. Both came to light while the faults for `BackupSeedsTest` were being chosen. A failed backup also had to delete its predecessor's manifest before the next could begin, so two failures in a bucket that refuses deletes stopped all backups until a restart.

**Cost.** A backup by hand reads its files once more, and its check needs the salt secret. A gateway fetches the tables of a twin that has been silent for an hour, once. A gateway that is renamed tells of every credit again. A process holds up to 256 connections to a bucket.

**Left.** A gateway's first backup of its tables after a start reads every manifest of a pile once, to learn which origins it may forget. A restore does not check the free space. `/health` does not look at the inbox, since a gateway can pay while that opens.
