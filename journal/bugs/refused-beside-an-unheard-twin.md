# A writer took silence for proof that it was the bank's only gateway

**Found by** reading the proof of [a refusal](seeds-refuse-what-is-placed.md), and by a model-run test of the gateways.

**How it showed.** In the simulator, a writer that was cut off with one honest member and one liar said `refused` for a transfer that a second gateway had paid.
And a wiped writer called an outcome new that its cut-off spare [had shown](new-after-a-lookup.md).

**Cause.** Both answers rested on "I have heard from no other gateway". A new or wiped writer has heard from none, however many there are.

**Why it takes the bank's word.** A writer that hears at most 2f members gets the same messages whether the rest are down, or pay for a second gateway together with f liars among those that it hears.
A lease does not help, since an outage outlasts any. Nor does asking more of a takeover: to meet every f+1 members in an honest one it would need them all, and a wiped gateway could not pay while one member is down.

**Fix.** The number of a bank's gateways is a setting. Without it `refused` always takes 2f+1 members, which is proof. Only with `"gateways": 1` are f+1 enough in an outage, and then only while no member names another opening and
the writer has never learnt of a twin. With more, a resend is new only if that many less one have been asked. The tools that make gateways write the number, [at first not always the right one](spare-not-counted.md), so a wipe does not lose it.
`add-spare` raises it in the settings, and then at each running gateway, before the spare exists.

**Test.** `ProvenRefusalsTest` has the liar against the default, against a spare that is added during the cut, and against a wiped writer. `FirstAnswersTest` has the wiped writer, and `FailedGatewayTest` has `add-spare` on real processes.

**Cost.** A bank that upgrades with one gateway, or an SDK program, gets `unknown` in an outage until it states that it is alone. `add-spare` fails while a gateway is frozen.

**Left.** The setting can be false: somebody starts a second gateway by hand beside one that says 1. That is harmless once a letter has passed between them. If none ever has, the cut and the liar still bring a false `refused`,
which `ProvenRefusalsTest` shows as a known failure. Leaving the setting out rules that out too.

With the setting left out, a spare now [makes itself known first](unheard-twin-shows-outcomes.md).

**Not built.** A false `"gateways": 1` does have a cure in all but one case, which a model-run test of the fix pointed out. A gateway that says 1 could mark its opening as sole on the ledger, and a gateway that does not say 1 would
follow such an opening only once that writer has answered its letter, or on `takeover`. Only two copies that both say 1 would be left. It changes the opening's format, and costs automatic failover to a twin that the writer never met.

**From the twin's side.** Three more designs were worked through on paper for the false 1. Each has the twin make itself known before it takes over, and none was built.

| The twin first | Why it fails |
|---|---|
| Writes on the ledger | Its opening is that already. The writer hears one honest member that is cut off too, and f liars, so it sees none of it |
| Has members note it | The writer's f+1 may hold any one honest member, so all 3f+1 must have noted it. Then no gateway could follow a dead sole writer while one member is down |
| Waits for the writer's answer | A dead writer gives none, and looks the same as one that is cut off. Nor can a wiped gateway tell its own former life from another's |

So while a writer refuses on the word of f+1 members, a gateway that follows it needs every member, or a person's word that it is dead. The setting is that word, given in advance.

**Not chosen.** Always `unknown` in an outage: 2.0.0 told a bank with one gateway `refused`, and there it is true. Never `replayed: false` for a resend unless the number is stated: programs for 2.0.0 may book on it, and would miss
payments with no fault at all.
