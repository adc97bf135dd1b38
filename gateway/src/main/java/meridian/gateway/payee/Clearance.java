package meridian.gateway.payee;

import java.util.List;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Seen;

/// Answers one question for a shard: may this acceptance leave? It says yes only when no rival of the offer can be
/// paid beside it. By then the shard has been sent every credit that would stop the offer, and that the ledger would
/// not find by itself. It belongs to the shard's loop.
interface Clearance {
    /// The offer may be asked about soon.
    void expect(OfferTerms offer);

    /// Its yes comes from a [#flush]. It may be asked again after that.
    void ask(OfferTerms offer);

    /// The offer needs no answer any more.
    void drop(OfferTerms offer);

    /// The shard has taken every credit up to here.
    void advanced(Seen seen);

    /// An offer that any of the bank's gateways may have cleared has ended unpaid.
    void release(Ticket unpaid);

    /// Does what the turn has asked for, and gives the offers whose acceptances may leave now.
    List<OfferTerms> flush();
}
