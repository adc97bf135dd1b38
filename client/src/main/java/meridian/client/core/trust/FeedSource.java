package meridian.client.core.trust;

import meridian.client.ProvenPage;
import meridian.protocol.proof.FeedSection;
import meridian.protocol.roster.Roster;

/// Chooses who serves the pages of the feed that end a payee's wait. A member has each certificate before any standby,
/// which gets its blocks in rounds, and most sites have one. But members are busy with payments, so they are asked only
/// for the few newest entries, and only among few banks. See `journal/the-last-leg.md`.
public final class FeedSource {
    /// A few hundred entries.
    private static final int SMALL_PAGE_BYTES = 32 << 10;

    private final Nodes nodes;
    private final Survey survey;

    /// The height after the last page that was small and reached the end.
    private long endHeight;

    public FeedSource(Nodes nodes, Survey survey) {
        this.nodes = nodes;
        this.survey = survey;
    }

    public Nodes.Route routeFor(long fromHeight, Roster roster) {
        return nodes.forRead(fromHeight == endHeight && roster.banks().size() <= Roster.FEW_BANKS, 1);
    }

    /// Only a bank that has entries times the nodes.
    public void served(ProvenPage page) {
        long bytes = 0;
        for (FeedSection section : page.page().sections())
            bytes += section.packed().size();
        if (bytes > 0) survey.reading();
        if (survey.isReading() && page.reachesTheEnd() && bytes <= SMALL_PAGE_BYTES)
            endHeight = page.throughHeight() + 1;
    }
}
