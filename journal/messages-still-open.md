# Three faults of credits that were left as they are

These were weighed beside [the inbox's rule](what-the-inbox-owes.md). No code was written for them, and nobody else has yet tried to refute these arguments.

**A gateway that crashes and goes back to 5.0.0 delivers none of its waiting messages.** They stay in its store, and go out at the next upgrade. That release reads only files, so a cure would write each message twice on every gateway, for one case of going back by two releases.
Starting this release once more and stopping it with SIGTERM leaves the files, as far as its one second allows.

**The parties of paid offers in a damaged block with no backup are lost.** A return that needs them stays `PDNG`, which is true. The feed has only their hash, so no reading brings them back.
The record of payments has the whole offer for `record_days`, and so does the payer's. Making the parties again from that text would cure the recent ones, and is the next thing to try.

**After a ceremony the inbox takes back no `ACSC`.** The cursor does, with `void_from_height`. The inbox would need a new type of message, at which the released TypeScript client would refuse every page.
Whether the feed sends a reader back far enough [after a fork](bugs/feed-skips-after-restart.md) was not looked into.
