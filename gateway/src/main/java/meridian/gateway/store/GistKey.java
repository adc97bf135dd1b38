package meridian.gateway.store;

import meridian.gateway.letter.Ticket;

/// Under which the parties of a paid offer are kept.
///
/// @param height of its credit, by which they are trimmed
public record GistKey(long height, Ticket.Ref offer) {
    public static GistKey of(Fate credit) {
        return new GistKey(credit.height(), credit.ref());
    }
}
