# A view inherited blocks that no honest member had backed, and they emptied the window

**Found by** reading `model/stopwatches.py` beside `Inheritance`. The model said that a block needs one honest backer to stay. The code says that liars alone may have made it.

**How it showed.** Under version 5 of the rules, ledger time is a minute behind, as after an outage. A lying leader lets its view fail, and makes 32 blocks with steps of 250 ms. It and the other
liars name the last as their tip. That gives it the support f, so the next view keeps them all. In the simulator the window's clock gained 9,256 ms in 2 s, with four seats and with seven.
The manual promised at most a second. A transfer under way would then be declined for good with `acceptance_too_old`. Nothing would be credited twice.

**Cause.** Members held each block that they voted for to their stopwatches, and took an opening's base as given. Only the quorum's readings bound its time, and those showed the present.

| Idea | Why not, or what was chosen |
|---|---|
| A voter refuses a base beyond its allowance | Every later opening may have the same base, so no voter's own clock may judge it |
| It waits until its allowance covers the base | A liar then stops the ledger for 7 s, and the window ages all the same |
| A tip may be at most a second later than its lock | It is one more voting rule, and liars gain that second with each view that they end |
| The window ages only by blocks that lie 32 below the newest | The state needs the last 32 steps, and a rule that takes some back at an opening |
| **A reading allows no more than the member's allowance covers** | It needs no new message, and a tip already brings the readings that make every voter accept it |

**Cure.** `WindowPace.clockToShow` caps what a member says that its clock shows. A quorum's readings include honest ones, so an inherited block stays within an honest allowance. A reading lasts for
256 blocks, and each of those can still add its least step of 1 ms. Under version 4 nothing changes.

**Cost.** A block that leaps in ledger time, as the first after an outage does, becomes no tip until the readings have followed. Its banks then wait for a locked certificate.

**A wrong guess.** The first attempt kept the blocks hidden until the opener asked for them. It fetches one at a time, so its view ended first and the attack failed. The liar must show them just before its NULLIFY.

**Tests.** Both cases of `InheritedHurryTest` under version 5 failed before. The model has the step `bequeath`, and the weakening `wall`.
