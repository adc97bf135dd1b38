package meridian.replica.membership;

import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import meridian.protocol.act.Act;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Consent;
import meridian.protocol.act.Moment;
import meridian.protocol.act.Reseating;
import meridian.protocol.message.MembershipMessage;
import meridian.protocol.message.MembershipMessage.Present;
import meridian.protocol.message.Message;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.replica.membership.Membership.Current;
import org.jspecify.annotations.Nullable;

/// One node's share in carrying out an order of another size. Members and standbys tell each other how they are and
/// whom they hear. Each member chooses the seats from that, and signs its choice. Confined to the membership loop.
final class Resizing {
    /// By then the disks have been tried, and everybody has said that it hears everybody.
    private static final int ROUNDS_TO_GATHER = 3;

    private static final int ROUNDS_BEFORE_ALARM = 10;

    private final Voice voice;
    private final VotingKeys keys;
    private final DiskProbe disk;
    private final RollCall roll;
    private final Words<Consent> consents = new Words<>();
    private long rounds;
    private volatile @Nullable Reseating chosen;
    private volatile @Nullable String alarm;

    Resizing(Voice voice, VotingKeys keys, DiskProbe disk, RollCall roll) {
        this.roll = roll;
        this.voice = voice;
        this.keys = keys;
        this.disk = disk;
    }

    /// Any thread may call it.
    void receive(String from, Message message, Roster roster) {
        if (!(message instanceof MembershipMessage)) return;
        Node node = roster.node(from);
        if (message instanceof Present said && node != null && !node.isWatcher()) note(from, said);
        if (message instanceof MembershipMessage.Consented(var signed)) consents.add(from, signed);
    }

    /// Why the committee does not have the size that the banks ordered a while ago. Any thread may ask.
    @Nullable
    String alarm() {
        return alarm;
    }

    /// Earlier rules let whoever is first choose the seats, so under those a leader orders only its own choice. Any
    /// thread may ask.
    ///
    /// @param act one that can be read
    boolean objectsTo(Bytes act) {
        return Act.fromBytes(act) instanceof Act.Reseat(var seats, var _)
                && !seats.keepsSize()
                && !seats.equals(chosen);
    }

    void beginAnew() {
        rounds = 0;
        chosen = null;
        alarm = null;
    }

    /// Plays one round, and returns the seats that this node chooses, if it is a member and finds any.
    Optional<Reseating> round(Current now, List<Complaint> complaints) {
        if (now.awaitsResize()) sayPresent(now);
        if (!now.awaitsResize() || !now.roster().isSeated(voice.self())) {
            beginAnew();
            return Optional.empty();
        }
        if (rounds++ < ROUNDS_TO_GATHER) return Optional.empty();
        Muster muster = roll.muster(complaints, now.state(), now.next());
        Optional<Reseating> seats = muster.seats();
        chosen = seats.orElse(null);
        if (rounds > ROUNDS_BEFORE_ALARM) {
            alarm = "the committee has " + now.roster().committee().size() + " seats and is to have "
                    + now.state().orderedSeats() + ": "
                    + (seats.isEmpty() ? muster.obstacle() : "too few members choose the same seats" + muster.causes());
        }
        return seats;
    }

    /// Signs the choice, and offers it once f other members have signed the same.
    void consentTo(Reseating seats, Current now) {
        var signed = voice.sign(new Consent(voice.self(), now.epoch(), voice.dateAfter(now.executed()), seats.hash()));
        consents.add(voice.self(), signed);
        voice.tellMembers(new MembershipMessage.Consented(signed), now.roster());
        var whenOrdered = new Moment(now.next().height(), now.next().timeMillis() + 2 * Voice.ORDERING_MILLIS);
        var newestFirst = Comparator.comparingLong(
                (Consent consent) -> -consent.executed().ticks());
        consents.enough(
                        consent -> SizeRules.isFor(consent, seats, now.state().standstills(), whenOrdered),
                        newestFirst,
                        now.state())
                .ifPresent(enough -> voice.offer(new Act.Resize(seats, enough).toBytes(), now.roster()));
    }

    void sayPresent(Current now) {
        var said = new Present(
                fitness(now),
                voice.loop().wallMillis(),
                roll.heard(now.roster(), voice.loop().nanoTime()));
        note(voice.self(), said);
        Message sent = now.state().hasFourthRules() ? said : said.wrapped();
        // After this tick's acts. Release 4.0.0 drops those that closely follow one that it cannot read.
        voice.loop().post(() -> voice.network().broadcast(voice.membersAndCandidates(now.roster()), sent));
    }

    private Present.Fitness fitness(Current now) {
        if (!disk.passes(now.executed().height())) return Present.Fitness.NO_SYNC;
        if (!voice.isCurrent().getAsBoolean()) return Present.Fitness.BEHIND;
        if (keys.usable() == null) return Present.Fitness.NO_KEY;
        boolean isSlow = disk.syncNanos() > Conduct.nanos(now.roster().parameters(), Parameter.LATENESS_MILLIS);
        return isSlow ? Present.Fitness.SLOW : Present.Fitness.FIT;
    }

    private void note(String node, Present said) {
        roll.add(node, said, voice.loop().nanoTime(), voice.loop().wallMillis());
    }
}
