# The limits of payments by message

## The question

What breaks first at the brief's full size, once the gateways' naps are gone: a higher rate, files on top, a killed writer, a cold start or a long history?
On 32 cores the whole drill is at its knee at 10,000 a second, with no spares and no watchers, so only separate machines can tell the system's limits from that machine's.
The same 24 machines repeat [the table of where the time goes](where-the-time-goes.md), with the earlier build in turn.
