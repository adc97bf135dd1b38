# Views ended on real machines with no injected fault

**Found by** national runs on shared virtual machines. Their logs were not kept, so nothing here is proved of those runs.

**Eleven views in ten calm minutes.** That build deposed a busy leader after 30 ms of silence, and on those machines a leader
[paused for that long about once a minute](../national-on-machines.md), which is the same rate. A pause cannot be told from a freeze until it is over. Distant leaders have
since got [a grace](../noisy-members.md) of up to 70 ms. The calm run has not been repeated.

**A second view after a dark site,** which ended `out_of_turn` while two newcomers voted over 100 ms late. With a site dark the quorum needs nearly everybody, and a
voter cannot tell a slow leader from votes that have just become slow. In the simulator, votes that were suddenly 80, 120 or 170 ms late after a swap ended one view in
each of 39 runs, wherever in the turn that fell. But the cause given was `stalled`. By reading, it is `out_of_turn` if members have urged the leader, as they do after waits
of 250 ms, and its last block is the late one. That was not reproduced.

**A wrong guess** was that the epoch's first leader had used up its turn in the epoch before. None of the 39 runs showed it.

**Why neither is cured.** To a voter, late votes look the same as a leader that keeps its blocks from those members, and a pause the same as a dark site. So any
time allowed for the first is given to the second. The worst liar already takes 0.92 s of the promised 1 s, and a dark leader must cost under 300 ms. Between the
national sites, with one dark, two members' votes can become 80 ms later without ending a view, and 120 ms ends one.

**Tests.** Two cases of `LimitsOfViewsTest`, which are expected to fail.
