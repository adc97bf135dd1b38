package meridian.protocol.vote;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.vote.Certificate.SeatSignature;
import org.junit.jupiter.api.Test;

class QuorumTest {
    private static final SigningDomain DOMAIN = new SigningDomain(new Hash(1, 0, 0, 0), Ed25519.SCHEME);
    private static final List<Signer> SIGNERS = IntStream.range(0, 8)
            .mapToObj(i -> Ed25519.SCHEME.signer(Arrays.copyOf(new byte[] {(byte) i}, 32)))
            .toList();
    private static final Committee COMMITTEE = new Committee(
            1,
            1,
            IntStream.range(0, 7)
                    .mapToObj(i ->
                            new Member("core-" + i, i, "B" + i, SIGNERS.get(i).key()))
                    .toList());
    private static final Vote VOTE = new Vote(Vote.Kind.NOTARIZE, 1, 1, 5, new Hash(5, 0, 0, 0));

    @Test
    void onlyFiveDistinctMembersMakeACertificate() {
        assertTrue(certificate(VOTE, 0, 1, 2, 3, 6).isValid(DOMAIN, COMMITTEE));
        assertFalse(certificate(VOTE, 0, 1, 2, 3).isValid(DOMAIN, COMMITTEE));
        assertFalse(certificate(VOTE, 0, 1, 2, 3, 3).isValid(DOMAIN, COMMITTEE));
        assertFalse(certificate(VOTE, 0, 1, 2, 3, 7).isValid(DOMAIN, COMMITTEE));
    }

    @Test
    void signaturesHoldOnlyForTheirLedgerEpochAndKind() {
        var good = certificate(VOTE, 0, 1, 2, 3, 4);
        assertFalse(good.isValid(new SigningDomain(Hash.ZERO, Ed25519.SCHEME), COMMITTEE));
        assertFalse(good.isValid(DOMAIN, new Committee(2, 1, COMMITTEE.members())));
        assertFalse(new Certificate<>(VOTE.as(Vote.Kind.FINALIZE), good.signatures()).isValid(DOMAIN, COMMITTEE));
    }

    @Test
    void aVotedOutcomeNeedsSixSignersAndALockedOneFive() {
        var result = new Commit(1, 5, 0, VOTE.block(), Hash.ZERO, Hash.ZERO, Hash.ZERO, null);
        var locked = new Outcome(Outcome.Grade.LOCKED, 1, Hash.ZERO, result);
        var voted = new Outcome(Outcome.Grade.VOTED, 1, Hash.ZERO, result);
        assertTrue(certificate(locked, 0, 1, 2, 3, 4).isValid(DOMAIN, COMMITTEE));
        assertFalse(certificate(voted, 0, 1, 2, 3, 4).isValid(DOMAIN, COMMITTEE));
        assertTrue(certificate(voted, 0, 1, 2, 3, 4, 5).isValid(DOMAIN, COMMITTEE));

        var tally = new Tally<Outcome>(DOMAIN, COMMITTEE);
        for (int seat = 0; seat < 5; seat++) assertNull(tally.add(signed(voted, seat)));
        assertNull(tally.add(signed(locked, 5)));
        assertEquals(certificate(voted, 0, 1, 2, 3, 4, 6), tally.add(signed(voted, 6)));
    }

    @Test
    void aForgeryOrARepeatNeverTakesARealVotesPlace() {
        var tally = new Tally<Vote>(DOMAIN, COMMITTEE);
        for (int seat = 0; seat < 4; seat++) {
            assertNull(tally.add(new Signed<>(VOTE, seat, signed(VOTE, 7).signature())));
            assertNull(tally.add(signed(VOTE, seat)));
            assertNull(tally.add(signed(VOTE, seat)));
        }
        assertNull(tally.add(signed(new Vote(Vote.Kind.NOTARIZE, 1, 1, 5, Hash.ZERO), 4)));
        assertEquals(certificate(VOTE, 0, 1, 2, 3, 5), tally.add(signed(VOTE, 5)));
    }

    @Test
    void aNullificationMustProveItsHighestLock() {
        var votes = IntStream.range(0, 5)
                .mapToObj(seat -> signed(new Nullify(1, 1, seat == 2 ? VOTE.rank() : Rank.base(COMMITTEE)), seat))
                .toList();
        var lower = new Vote(Vote.Kind.NOTARIZE, 1, 1, 4, Hash.ZERO);
        assertTrue(new Nullification(votes, certificate(VOTE, 0, 1, 2, 3, 4)).isValid(DOMAIN, COMMITTEE));
        assertFalse(new Nullification(votes, null).isValid(DOMAIN, COMMITTEE));
        assertFalse(new Nullification(votes, certificate(lower, 0, 1, 2, 3, 4)).isValid(DOMAIN, COMMITTEE));
        assertFalse(new Nullification(votes, certificate(VOTE.as(Vote.Kind.PROPOSE), 0, 1, 2, 3, 4))
                .isValid(DOMAIN, COMMITTEE));
    }

    private static <S extends Statement> Signed<S> signed(S statement, int seat) {
        return new Signed<>(statement, seat, DOMAIN.sign(SIGNERS.get(seat), statement));
    }

    private static <S extends Statement> Certificate<S> certificate(S vote, int... seats) {
        return new Certificate<>(
                vote,
                IntStream.of(seats)
                        .mapToObj(seat ->
                                new SeatSignature(seat, signed(vote, seat).signature()))
                        .toList());
    }
}
