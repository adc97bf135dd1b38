# `feed --follow` dropped credits when its output failed

**Found by** two model-run tests, of the clients and of a bank's books.

**How it showed.** A disk that was full for three seconds left a gap in the file and no word of it. A follower also
outlived the reader of its pipe.

**Cause.** It asked a `PrintWriter` for errors, which the `PrintStream` below had swallowed. Other commands looked only
at their end, so they could leave a gap too, and `submit` went on paying with nobody to hear of it.

**Fix.** All results pass through `Results`, which checks each write, writes nothing after a failure, and throws with
the number and text of the first line in doubt. `feed` adds the height to go on from, the commands that pay add their
id, and `submit` stops sending. A receipt, proof or report is synced, and named if it cannot be written.

**Test.** `LostOutputTest`.

**Cost.** None measured.
