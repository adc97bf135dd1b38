package meridian.client.core.trust;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.client.core.port.SharedCertificates;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.ForwardingScheme;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import org.junit.jupiter.api.Test;

class ResultTallyTest {
    private static final List<Signer> SIGNERS = IntStream.range(0, 5)
            .mapToObj(i -> Ed25519.SCHEME.signer(Arrays.copyOf(new byte[] {(byte) i}, 32)))
            .toList();
    private static final Committee COMMITTEE = committeeFrom(0);
    private static final Commit RESULT = resultOf(new Hash(5, 0, 0, 0));

    private final SharedCertificates shared = new SharedCertificates();
    private final List<Peer.Node> forgers = new ArrayList<>();
    private int checks;
    private final SigningDomain domain = new SigningDomain(new Hash(1, 0, 0, 0), new ForwardingScheme(Ed25519.SCHEME) {
        @Override
        public boolean verify(PublicKey key, byte[] message, Signature signature) {
            checks++;
            return scheme.verify(key, message, signature);
        }
    });

    @Test
    void theBanksOfAProcessCheckACertificateOnce() {
        var one = new ResultTally<Commit>(domain, COMMITTEE, shared, forgers::add);
        var other = new ResultTally<Commit>(domain, COMMITTEE, shared, forgers::add);
        for (int seat = 0; seat < 2; seat++) {
            assertNull(one.add(signed(seat, seat)));
            assertNull(other.add(signed(seat, seat)));
        }

        Certificate<Commit> made = one.add(signed(2, 2));

        assertNotNull(made);
        assertEquals(made, other.add(signed(2, 2)));
        assertEquals(COMMITTEE.quorum(), checks);
        assertTrue(made.isValid(domain, COMMITTEE));
    }

    @Test
    void neitherAForgeryNorARepeatCounts() {
        var tally = new ResultTally<Commit>(domain, COMMITTEE, shared, forgers::add);
        for (var each : List.of(signed(0, 4), signed(1, 1), signed(1, 1), signed(2, 2))) assertNull(tally.add(each));
        assertNull(shared.of(RESULT, domain, COMMITTEE));
        assertEquals(List.of(new Peer.Node("core-0")), forgers);

        Certificate<Commit> made = tally.add(signed(3, 3));

        assertNotNull(made);
        assertTrue(made.isValid(domain, COMMITTEE));
    }

    @Test
    void aCertificateIsSharedOnlyForItsStatementLedgerAndCommittee() {
        assertFalse(shared.check(new Certificate<>(RESULT, List.of()), domain, COMMITTEE));
        assertNull(shared.of(RESULT, domain, COMMITTEE));

        var tally = new ResultTally<Commit>(domain, COMMITTEE, shared, forgers::add);
        for (int seat = 0; seat < 3; seat++) tally.add(signed(seat, seat));

        assertNotNull(shared.of(RESULT, domain, committeeFrom(0)));
        assertNull(shared.of(resultOf(Hash.ZERO), domain, COMMITTEE));
        assertNull(shared.of(RESULT, new SigningDomain(Hash.ZERO, Ed25519.SCHEME), COMMITTEE));
        assertNull(shared.of(RESULT, domain, committeeFrom(1)));
    }

    private Signed<Commit> signed(int seat, int signer) {
        return new Signed<>(RESULT, seat, domain.sign(SIGNERS.get(signer), RESULT));
    }

    private static Commit resultOf(Hash block) {
        return new Commit(1, 5, 0, block, Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
    }

    private static Committee committeeFrom(int firstSigner) {
        List<Member> members = IntStream.range(0, 4)
                .mapToObj(i -> new Member(
                        "core-" + i, i, "B" + i, SIGNERS.get(firstSigner + i).key()))
                .toList();
        return new Committee(1, 1, members);
    }
}
