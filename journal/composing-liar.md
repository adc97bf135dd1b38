# A liar without a script

## The problem

A review showed that one leader could censor every bank for ever with decoy proposals. 100,000 seeds had not, because each
simulated liar followed a script or changed single messages at random. Random changes get a leader deposed within a few
hundred milliseconds, and a lasting attack needs the same few choices in every block.

## The design

**The dice remember.** The code that composes a message is an ordinary random generator, but `Taste` gives the same answer
whenever it is asked the same question. A run therefore has a strategy, and printing the answers describes it. Two runs in
five have rare whims too.

**Blocks have their own composer, and all else is made by reflection.** A block with random fields fails the first check, so
`Branches` builds well-formed ones and varies what voters cannot check at once. `Remix` walks any record, moves fields and signs
again. The heartbeat gained three fields while this was written, and `Remix` needed no change.

**A plot of its own.** Among crashes and cuts nothing is promised about time, so the liars get a consortium where nothing else
is wrong. That also leaves every old seed's draws as they were. A run is short unless somebody still waits, so only a strategy that works
is costly. A seed takes 0.5 to 0.6 s of a core; the profile was flat, but for 12% in two walks of the heaps, of which one is left.

## Finding the decoy leader

The mutant `decoy-leader` lets voters back unsigned ancestors, drops the offence of two branches, and makes turns last 50 s.
It also drops the checks that would see those removals directly, and the acts, which an endless turn starves with no decoy.
What is left to fail is a bank that waits 10 s while voters time every batch.

| Liar | Seeds | Found |
|---|---|---|
| Every choice independent, on the code before turns | 326 | No |
| Half of the strategies with few quirks | 721 | No |
| Also careful, repeating itself, with one victim, and with dense traffic in half of the runs | 1,119 | At seeds 395 and 1064 |

**The odds were tuned by someone who knew the decoy.** No step of it is scripted, but with even odds it came to one seed in
tens of thousands, by arithmetic. To see why, we forced its main choices in a scratch copy, and it still lasted in only 1 run of 60:

- The liar convicted itself, as it did in 37 to 46% of all runs. Three liars in four now withhold a second signature at one height.
- A header that comes a moment before it is wanted is dropped, and asking for it takes longer than the next block. Liars now send up
  to four times. With that and dense traffic it lasted in 3 runs of 24.
- A replica that hears no bank proposes nothing. Most liars now have one victim.

The gain of each by itself was not measured. An attack of a kind that nobody has in mind is probably as rare as the decoy was.

Neither find is the review's decoy. That one listed the victim's batches, two blocks ahead and an hour in the future. These stand
one block ahead, are dated a few milliseconds *before* their parent, and list none of the victim's batches. The chain to them is never
whole, so voters judge by the last whole block, and an unsigned one has no time of arrival.

## What it found

**Rival proposals that no member admitted were never proved:** 6 of the first 500 seeds. Two proposals at adjacent heights were
compared only by a member that accepted both in its current view. The liars showed them to different members, after the view, in a
view that did not exist, or with a bad successor. None of them decided anything. The principle is that *evidence must not depend on
validity*. The witness now keeps each member's last 1,024 headers (`Parents`), which costs one more hash of each proposal's lists.

**A wrong guess.** Four of the first 100 seeds starved an act across a swap. A node offers an act once and the commands repeat it, so
the plot was wrong, and now repeats it too.

## What it missed

**Two liars could keep the turn until the view expired.** Reading the new code found this, after 1,000 seeds had passed on it with a
longest wait of 1.9 s. A hand-over was checked only if it arrived in its proposer's turn, and each turn restarts every clock. So each liar
sent its last block early, and they passed the turn back and forth every 20 ms: 415 blocks in 4 s, and no payment. The principle is that *a rule
is judged on the chain, and never on arrival*, which the sender chooses. `KeptTurnsTest` holds it.

The composer cannot make that attack, since a branch is signed by one liar and sent in one go. Branches that pass between accomplices,
sent in any order, are the next thing to add.

A mutant that ignores waste was not caught in a minute of seeds, and is not in the script: a turn ends before 24 MiB a second reach the
bound on the log. The largest log in 1,000 seeds was 3.4 MiB. So `BOUNDED_GROWTH` has never been seen to fail.

## The other mutants

Ten of the 23 older mutants no longer fitted the code, and now do. `no-finalize-after-nullify` fitted but changed nothing, because
the voter repeats the guard's check, so it now removes both. Of the 26, 18 were seen to be caught on the code with turns. `lead-once-a-view` and
`voters-check-the-start` were not caught in searches of one to three minutes on shared cores. These six fit but have not been run again:
`one-vote-a-seat`, `fence`, `ceremony-keeps-what-was-decided`, `crowding-must-ease`, `key-in-force` and `overdraft-check`.
