# A switch by delay, and who is ready for it

## The problem

`propose rules 3 HEIGHT` asked operators for a number that they cannot know. An idle ledger makes five blocks a second and
a busy one many times that, and banks may take days to approve. So the height had either passed or was days away. Nothing
showed who ran which build, and a switch with more than f seats unready stops the ledger where it cannot be called off.

The act must be one that 3.0.0 executes, since the switch is enacted while such nodes run. That is `SwitchRules(version, height)`.

## The delay

| Option | Outcome |
|---|---|
| Turn the delay into a height when proposing | The delay would count from the wrong moment. It is the old problem with a nicer option |
| A huge height whose low bits mean a delay | Our first idea, and unsafe: 3.0.0 would store it, never switch, and go on signing other results than the new nodes |
| A new act with a delay | 3.0.0 cannot read it, so every node would have to be upgraded before the act, with nothing to check that |
| **Approve many heights, and enact one** | Chosen. The ledger needs no change |

The heights are 10 apart at first, and then 4% of the way up. `enact` measures the pace for two seconds and takes the first
that is far enough ahead. With seven days to run, a file with four approvals has 238 kB. On a ledger of 3.0.0, a delay of 5 s gave
5.6 s, in one run.

It has three costs. The delay holds only at the pace that was measured: an idle ledger's hour would pass in about 100 s at the
170 blocks a second that 1,000 transfers a second bring. That is harmless, since readiness is checked first, but it shortens the time to call the switch off. A switch can be late by 4% of the blocks since it was proposed, which after a day at an even pace is an hour. And the
other heights stay valid until they expire, so whoever has the file can move the switch, or revive it after a call-off.

## Who is ready

A bank can ask only its own processes, and until the switch no message may carry a build.

| Option | Outcome |
|---|---|
| `approve` refuses until the bank's processes are ready, so an approval means readiness | Banks could not approve ahead, and a bank that keeps its old gateway writing until the switch could never approve. `enact` could name no gateway |
| **`approve` notes each process in the file, and `enact` counts seats** | Chosen. What `enact` sees itself overrules the notes |

The notes are not signed. Anyone with the approvals can offer the act to a node directly, so the check can only guard against mistakes.
The file has a format that 3.0.0 refuses, on purpose: a bank that still uses the old command is the likeliest to be unready.

## Agents

An act holds about 1,800 agents, so a list is several proposals in the same kind of file. `enact` checks their approvals before it
touches the switch, and offers them until the switch has passed. With 5,003 agents, all three parts were in the switch's own block.
A switch alone is refused where the folder's directory has agents, since they would stop paying.
