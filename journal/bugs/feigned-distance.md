# One liar could take away the excuse of a burst

A member that trails a burst keeps its seat, since a standby would do no better. With over 64 banks, blocks between distant sites are further apart, so the size that counts as a burst
[grows with the round trip](../national-wait.md), from 128 to 576 KiB. `MemberWatch` took the round trip to the *farthest* member for that.

So one member that held its echoes back by 30 ms raised the size at every honest member, also where all sites are near. They then complained of an honest member that trailed a real burst.
No release had this.

It now goes by the (f+1)th farthest member, which f liars cannot put beyond an honest one. `MemberWatchTest.liarsThatFeignDistanceCannotDenyABurst` failed before, with a complaint of slowness.

By arithmetic, the national deployment's members in its first site now take 352 KiB for a burst, and the others 576 as before. Its blocks hold about 200 KiB at 200,000 transfers a second. That run was not repeated.
