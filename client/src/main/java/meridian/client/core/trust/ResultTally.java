package meridian.client.core.trust;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import meridian.client.core.port.SharedCertificates;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Result;
import meridian.protocol.vote.Signed;
import org.jspecify.annotations.Nullable;

/// Gathers one height's COMMIT certificate, or its first early one of either grade. No signature is checked until
/// enough members agree to make a certificate, and none if a neighbour has made it by then. So a grade that falls short
/// costs nothing, and a liar costs one check for each statement that honest members have signed too.
final class ResultTally<S extends Result> {
    private final class Signers {
        final BitSet heard = new BitSet();
        final List<Certificate.SeatSignature> valid = new ArrayList<>();
        final List<Signed<S>> unchecked = new ArrayList<>();
    }

    private final SigningDomain domain;
    private final Committee committee;
    private final SharedCertificates shared;
    private final Consumer<Peer.Node> onForgery;
    private final Map<S, Signers> byStatement = new HashMap<>();

    ResultTally(SigningDomain domain, Committee committee, SharedCertificates shared, Consumer<Peer.Node> onForgery) {
        this.domain = domain;
        this.committee = committee;
        this.shared = shared;
        this.onForgery = onForgery;
    }

    /// Returns a valid certificate of its statement if this signature completes one, or a neighbour has one.
    ///
    /// @param signed came from its seat's own connection, so a forgery takes no other member's place
    @Nullable
    Certificate<S> add(Signed<S> signed) {
        Certificate<S> known = shared.of(signed.statement(), domain, committee);
        if (known != null) return known;
        Signers signers = byStatement.computeIfAbsent(signed.statement(), _ -> new Signers());
        if (signers.heard.get(signed.seat())) return null;
        signers.heard.set(signed.seat());
        signers.unchecked.add(signed);
        int needed = signed.statement().signersNeeded(committee);
        while (signers.valid.size() < needed) {
            if (signers.valid.size() + signers.unchecked.size() < needed) return null;
            Signed<S> next = signers.unchecked.removeLast();
            if (next.isValid(domain, committee))
                signers.valid.add(new Certificate.SeatSignature(next.seat(), next.signature()));
            else onForgery.accept(new Peer.Node(committee.member(next.seat()).name()));
        }
        var certificate = new Certificate<>(signed.statement(), signers.valid);
        shared.add(certificate, domain, committee);
        return certificate;
    }
}
