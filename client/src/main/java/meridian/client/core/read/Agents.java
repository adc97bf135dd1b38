package meridian.client.core.read;

import java.util.concurrent.CompletableFuture;
import meridian.client.core.port.Environment;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.Queries;
import meridian.protocol.agent.AgentRecords;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.AgentView;
import meridian.protocol.crypto.Hash;
import meridian.protocol.genesis.FifthRules;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.message.Finding;
import meridian.protocol.message.Question;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Keeps the register of agents and the cut-over proven, and knows whether the ledger has switched to the [NewForms].
///
/// Each proof of the bank's head shows the hash of the membership state. While that stays the same, the view only takes
/// the later time. After an act it asks for the entries that it lacks, which are usually none.
public final class Agents {
    private final Environment environment;
    private final Queries queries;
    private final Runnable changed;
    private volatile AgentView view;
    private volatile boolean hasNewForms;
    /// The membership state that the view is of.
    private @Nullable Hash membership;

    private long provenHeight;
    private @Nullable CompletableFuture<Void> fetching;

    /// @param changed runs once a node has proven the cut-over or the register
    public Agents(Environment environment, Queries queries, Runnable changed) {
        this.environment = environment;
        this.queries = queries;
        this.changed = changed;
        view = AgentView.of(environment.genesis());
        if (view.cutOver() != null) switched();
        if (view.fourth() != null) environment.store().markRules(FourthRules.FOLDER_MARK);
        if (view.fifth() != null) environment.store().markRules(FifthRules.FOLDER_MARK);
    }

    /// For any thread.
    public AgentView view() {
        return view;
    }

    /// For any thread. It turns true just before the view has its cut-over.
    public boolean hasNewForms() {
        return hasNewForms;
    }

    /// Whether the switch, if any, is known to come after this height.
    public boolean isBeforeSwitch(long height) {
        return !hasNewForms && height <= provenHeight;
    }

    boolean isProvenAt(long height) {
        return height <= provenHeight;
    }

    /// A restart ceremony may have voided entries, or the switch itself.
    void restarted() {
        view = AgentView.of(environment.genesis());
        hasNewForms = view.cutOver() != null;
        membership = null;
        provenHeight = 0;
        fetching = null;
    }

    /// Takes the proven number of the business day that was open at this ledger time.
    void sawDay(long number, long timeMillis) {
        view = view.with(view.day().after(number, timeMillis));
    }

    /// Takes the proven hash of a commit's membership state, and that of its records. Completes once the view is at
    /// least as new.
    CompletableFuture<Void> follow(Hash state, Hash records, Commit commit, Nodes.Route route, long deadlineNanos) {
        if (commit.height() <= provenHeight) return CompletableFuture.completedFuture(null);
        boolean isSwitched = NewForms.holdIn(records);
        if (!isSwitched || state.equals(membership)) {
            adopt(state, commit, new AgentView(view.register(), view.cutOver(), commit.timeMillis()));
            return CompletableFuture.completedFuture(null);
        }
        if (!hasNewForms) switched();
        // One question at a time, since its answer may be large.
        if (fetching != null && !fetching.isDone())
            return fetching.thenCompose(_ -> follow(state, records, commit, route, deadlineNanos));
        fetching = fetch(commit.height(), route, deadlineNanos);
        return fetching;
    }

    private CompletableFuture<Void> fetch(long minHeight, Nodes.Route route, long deadlineNanos) {
        // The register of the genesis need not be the beginning of the one that a cut-over founds.
        AgentRegister known = view.cutOver() == null ? AgentRegister.EMPTY : view.register();
        var question = new Question.Agents(minHeight, known.entries().size());
        return queries.ask(question, route, deadlineNanos, (finding, anchor) -> {
                    Commit commit = anchor.commit();
                    if (!(finding instanceof Finding.Agents found) || commit.height() < minHeight) return null;
                    AgentRecords proven = found.provenBy(commit, known);
                    if (proven != null && commit.height() > provenHeight) {
                        var next = new AgentView(proven.register(), proven.cutOver(), commit.timeMillis());
                        if (!hasNewForms) switched();
                        adopt(found.summary().membership(), commit, next);
                    }
                    return proven;
                })
                .thenRun(changed);
    }

    private void switched() {
        hasNewForms = true;
        environment.store().markSwitched();
    }

    private void adopt(Hash state, Commit commit, AgentView next) {
        if (view.fourth() == null && next.fourth() != null) environment.store().markRules(FourthRules.FOLDER_MARK);
        if (view.fifth() == null && next.fifth() != null) environment.store().markRules(FifthRules.FOLDER_MARK);
        membership = state;
        provenHeight = commit.height();
        view = next.with(view.day());
    }
}
