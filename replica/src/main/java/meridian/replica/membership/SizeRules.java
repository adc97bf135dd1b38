package meridian.replica.membership;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.act.Act;
import meridian.protocol.act.Attestation;
import meridian.protocol.act.Consent;
import meridian.protocol.act.Enactment;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Reseating;
import meridian.protocol.act.Word;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// The rules by which the committee grows and shrinks. Approvals take days to gather and readiness lasts seconds, so
/// there are two acts: the banks order a size, and the members carry that out. Meanwhile the order is a mark among the
/// allowances.
final class SizeRules {
    private static final String MARK = "seats ordered: ";

    private SizeRules() {}

    /// The present size, if no order is open.
    static int ordered(Roster roster, Deadlines allowances) {
        String mark = markIn(allowances);
        return mark == null ? roster.committee().size() : Integer.parseInt(mark.substring(MARK.length()));
    }

    /// An order replaces one that is open, so ordering the present size calls that off.
    static void order(Draft draft, int seats) {
        Roster roster = draft.roster;
        boolean isPresent = seats == roster.committee().size();
        require(
                seats != ordered(roster, draft.allowances),
                isPresent ? "the committee already has " + seats + " seats" : seats + " seats are already ordered");
        callOff(draft);
        if (isPresent) return;
        long banks = roster.nodes().stream()
                .filter(roster::mayHoldSeat)
                .map(Node::bank)
                .distinct()
                .count();
        require(
                banks >= seats,
                "a bank holds at most one seat, and only " + banks + " have a node that may: add standbys first");
        draft.allowances = draft.allowances.with(MARK + seats, Long.MAX_VALUE, draft.now.ticks());
    }

    static void callOff(Draft draft) {
        String mark = markIn(draft.allowances);
        if (mark != null) draft.allowances = draft.allowances.without(mark);
    }

    /// Of f+1 members that signed these very seats one is honest, and has chosen them by a [Muster].
    static Enactment.Deed resize(Draft draft, Act.Resize act) {
        require(draft.hasVersion4(), "that needs version 4 of the rules");
        require(!act.seats().isEmpty(), "it changes no seat");
        return carryOut(draft, act.seats(), () -> {
            require(
                    act.consents().stream()
                            .allMatch(signed -> isFor(signed.statement(), act.seats(), draft.standstills(), draft.now)),
                    "a consent is stale, or for other seats");
            Word.requireEnough(act.consents(), draft.roster, draft.domain);
        });
    }

    static boolean isFor(Consent consent, Reseating seats, Standstills standstills, Moment now) {
        return consent.seats().equals(seats.hash())
                && standstills.ageTicks(consent.executed(), now) <= Attestation.FRESH_TICKS;
    }

    /// The rule of version 3. An attestation fits any act, so whoever offers this one chooses the seats.
    static Enactment.Deed resizeAsAttested(Draft draft, Act.OfAttestedSeats act) {
        require(!draft.hasVersion4(), "a change of size needs the consent of f+1 members");
        return carryOut(draft, act.seats(), () -> {
            var _ = Attested.by(draft, act, _ -> {});
        });
    }

    /// Fills or frees exactly the seats that were ordered. It never does both, since that would replace a member of
    /// whom nobody complains. No bank is charged for the epoch.
    private static Enactment.Deed carryOut(Draft draft, Reseating seats, Runnable requireSupport) {
        List<Node> joining = Attested.newcomers(draft.roster, seats);
        require(seats.leaving().isEmpty() || joining.isEmpty(), "a change of size makes no swap");
        int size = seats.appliedTo(draft.roster.committee()).size();
        require(size == ordered(draft.roster, draft.allowances), "the banks have not ordered " + size + " seats");
        for (Node node : joining) {
            require(
                    !draft.epochAllowance().holdsBack(draft.roster.bank(node.bank())),
                    "the bank of " + node.name() + " has ended too many epochs to take a seat");
        }
        requireSupport.run();
        draft.reseat(seats.leaving(), joining);
        callOff(draft);
        return new Enactment.Resized(size, seats);
    }

    private static @Nullable String markIn(Deadlines allowances) {
        var first = allowances.byName().tailMap(MARK).firstEntry();
        return first != null && first.getKey().startsWith(MARK) ? first.getKey() : null;
    }
}
