# A restarted gateway never opened if no founding member ran

**Found by** a model-run check of a record of requests.

**How it showed.** After every founder had been replaced and stopped, a restarted gateway stayed `opening` in epoch 1 beside a healthy committee.

**Cause.** Each life starts at the founding committee, and while it opened it asked only that committee's members.

**Fix.** A gateway that has had no new certificate for 2 s asks the standbys and members of its roster in turn for any later height. The handovers come with the answer. A founder that lies cannot answer that with an old proof.

**Test.** `FoundersGoneTest`. The simulated gateway now keeps its roster, as the real one does.

**Cost.** Such a start takes 2 s longer than others. In an outage each gateway has one more question open.
