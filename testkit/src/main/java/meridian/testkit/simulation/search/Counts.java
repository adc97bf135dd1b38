package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import java.util.function.LongBinaryOperator;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import meridian.client.Basis;
import meridian.protocol.act.Change;
import meridian.protocol.act.Complaint;
import meridian.protocol.act.Enactment;
import meridian.protocol.chain.Limits;
import meridian.protocol.committee.Committee;
import meridian.protocol.operation.Kind;
import meridian.protocol.roster.Role;
import meridian.testkit.invariant.Chain;
import meridian.testkit.invariant.EarlyResults;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;

/// What some runs reached, which shows whether they were worth running.
public record Counts(Map<Measure, Long> values) {
    public static final Counts NONE = new Counts(Map.of());
    static final Counts ONE_SEED = new Counts(Map.of(Measure.SEEDS, 1L));

    @SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
    public enum Measure {
        SEEDS(Long::sum),
        VIEWS(Long::sum),
        FEWEST_VIEWS(Math::min),
        BLOCKS(Long::sum),
        FEWEST_BLOCKS(Math::min),
        /// Executed before they were final, by each member.
        SPECULATED_BLOCKS(Long::sum),
        UNDONE_BLOCKS(Long::sum),
        /// Sent by honest members for blocks that were then undone.
        UNDONE_OUTCOMES(Long::sum),
        VOTED_CERTIFICATES(Long::sum),
        LOCKED_CERTIFICATES(Long::sum),
        /// The first answers to writes, by what they rest on. A fall-back is one that needed the COMMIT certificate.
        VOTED_ANSWERS(Long::sum),
        LOCKED_ANSWERS(Long::sum),
        FALL_BACKS(Long::sum),
        OPERATIONS(Long::sum),
        /// In the plot of the window.
        COPIES_DECLINED(Long::sum),
        ACCEPTANCES_TOO_OLD(Long::sum),
        /// In the plot of rivals, where every payer does its duties.
        RIVALS_DECLINED(Long::sum),
        RIVALS_TOO_OLD(Long::sum),
        OLD_ACCEPTANCES_PAID_LATER(Long::sum),
        EPOCH_CHANGES(Long::sum),
        SWAPS(Long::sum),
        /// Those among them that only spread the seats.
        SWAPS_FOR_CROWDING(Long::sum),
        /// Epochs that ended with more than one swap, in the plot of seats.
        EPOCHS_OF_SEVERAL_SWAPS(Long::sum),
        RESIZES(Long::sum),
        RESIZES_UNDER_FAULTS(Long::sum),
        FENCES(Long::sum),
        CONVICTIONS(Long::sum),
        /// A gateway became its bank's writer after another process had been.
        TAKEOVERS(Long::sum),
        KEY_ROTATIONS(Long::sum),
        /// Those among them of a gateway's key.
        GATEWAY_KEYS(Long::sum),
        RESTART_CEREMONIES(Long::sum),
        /// Those among them at which some block had only an early certificate.
        RESTARTS_OVER_EARLY_CERTIFICATES(Long::sum),
        /// Named by a restart's plan as perhaps void.
        DISPUTED_BLOCKS(Long::sum),
        /// Blocks of 1 MiB or more, which only a backlog makes.
        FULL_BLOCKS(Long::sum),
        /// A node went back to the earlier release.
        ROLLBACKS(Long::sum),
        SWITCHES_UNDER_FAULTS(Long::sum),
        /// Switches whose own block registered agents.
        AGENTS_WITH_THE_SWITCH(Long::sum),
        SUSPENSIONS(Long::sum),
        NEW_BANKS(Long::sum),
        ACCOUNTS_OPENED(Long::sum),
        HOLDS_POSTED(Long::sum),
        ISSUES_AND_REDEMPTIONS(Long::sum),
        DAYS_CLOSED(Long::sum),
        OFFERS_PAID(Long::sum),
        SLOWEST_RESUMPTION_MS(Math::max),
        SIMULATED_SECONDS(Long::sum),
        MESSAGES(Long::sum),
        STEPS(Long::sum),
        /// Of any honest bank or act, beside liars that compose their messages.
        LIARS_LONGEST_WAIT_MS(Math::max),
        LIARS_LARGEST_LOG_KIB(Math::max),
        /// Those that showed rival proposals.
        LIARS_PROVED(Long::sum),
        /// From the return of power after a fork, to f+1 proofs and the halt on every honest node.
        SLOWEST_FORK_PROOFS_MS(Math::max),
        /// Outages after which a quorum of the new committee alone was not enough.
        OUTAGES_INSIDE_A_HANDOVER(Long::sum),
        /// From the start of every node to the end of a convicted member's last epoch.
        SLOWEST_EVICTION_MS(Math::max),
        /// Honest members' openings in the plot of view changes: those that keep blocks with no notarization, and those
        /// that leave out a proposer of two branches.
        BASES_ABOVE_THE_ANCHOR(Long::sum),
        SPLIT_OPENINGS(Long::sum),
        /// Equal for equal runs, and so for equal ranges of seeds on the same build.
        FINGERPRINT((one, other) -> one ^ other);

        private final LongBinaryOperator combine;

        Measure(LongBinaryOperator combine) {
            this.combine = combine;
        }

        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Counts of(Consortium consortium, Duration resumption) {
        var values = new EnumMap<Measure, Long>(Measure.class);
        values.put(Measure.VIEWS, consortium.checker().views());
        values.put(Measure.FEWEST_VIEWS, consortium.checker().views());
        values.put(Measure.BLOCKS, consortium.height());
        values.put(Measure.FEWEST_BLOCKS, consortium.height());
        values.put(
                Measure.SPECULATED_BLOCKS,
                consortium.nodes().stream().mapToLong(SimNode::speculatedBlocks).sum());
        values.put(
                Measure.UNDONE_BLOCKS,
                consortium.nodes().stream().mapToLong(SimNode::undoneBlocks).sum());
        values.putAll(ofEarly(consortium.checker().early(), consortium.chain()));
        values.put(Measure.OPERATIONS, consortium.chain().operations());
        values.put(Measure.EPOCH_CHANGES, consortium.committee().epoch() - 1);
        values.put(Measure.SWAPS, swaps(consortium));
        values.put(Measure.SWAPS_FOR_CROWDING, swapsForCrowding(consortium.chain()));
        values.put(
                Measure.FENCES,
                consortium.nodes().stream().mapToLong(SimNode::fences).sum());
        values.put(Measure.CONVICTIONS, (long) consortium.nodes(Role.CONVICTED).size());
        values.put(Measure.TAKEOVERS, takeovers(consortium));
        values.put(Measure.FULL_BLOCKS, fullBlocks(consortium.chain()));
        values.putAll(ofBusiness(consortium.chain()));
        values.put(Measure.SLOWEST_RESUMPTION_MS, resumption.toMillis());
        values.put(Measure.SIMULATED_SECONDS, consortium.now().toSeconds());
        values.put(Measure.MESSAGES, consortium.network().messages());
        values.put(Measure.STEPS, consortium.steps());
        values.put(Measure.FINGERPRINT, consortium.network().fingerprint());
        return new Counts(values);
    }

    public long get(Measure measure) {
        return values.getOrDefault(measure, 0L);
    }

    public Counts plus(Counts other) {
        var sum = new EnumMap<Measure, Long>(Measure.class);
        sum.putAll(values);
        other.values.forEach((measure, value) -> sum.merge(measure, value, measure.combine::applyAsLong));
        return new Counts(sum);
    }

    private static Map<Measure, Long> ofEarly(EarlyResults early, Chain chain) {
        return Map.of(
                Measure.UNDONE_OUTCOMES, early.undoneOutcomes(chain),
                Measure.VOTED_CERTIFICATES, early.certificates(Basis.VOTED),
                Measure.LOCKED_CERTIFICATES, early.certificates(Basis.LOCKED),
                Measure.VOTED_ANSWERS, early.answers(Basis.VOTED),
                Measure.LOCKED_ANSWERS, early.answers(Basis.LOCKED),
                Measure.FALL_BACKS, early.answers(Basis.COMMIT));
    }

    private static Map<Measure, Long> ofBusiness(Chain chain) {
        return Map.of(
                Measure.KEY_ROTATIONS,
                governed(chain, change -> change instanceof Change.AddKey || change instanceof Change.ReplaceNodeKey),
                Measure.GATEWAY_KEYS,
                governed(chain, change -> change instanceof Change.AddKey act && act.kind() == Change.KeyKind.GATEWAY),
                Measure.RESTART_CEREMONIES,
                chain.deeds().stream()
                        .filter(Enactment.Restarted.class::isInstance)
                        .count(),
                Measure.SUSPENSIONS,
                governed(chain, change -> change instanceof Change.SuspendBank act && act.suspended()),
                Measure.NEW_BANKS,
                governed(chain, Change.AdmitBank.class::isInstance),
                Measure.ACCOUNTS_OPENED,
                chain.applied(Kind.OPEN),
                Measure.HOLDS_POSTED,
                chain.applied(Kind.POST_HOLD),
                Measure.ISSUES_AND_REDEMPTIONS,
                chain.applied(Kind.ISSUE) + chain.applied(Kind.REDEEM),
                Measure.DAYS_CLOSED,
                chain.day() - 1);
    }

    private static long fullBlocks(Chain chain) {
        return LongStream.rangeClosed(1, chain.height())
                .filter(height -> chain.blockAt(height).sizeBytes() >= Limits.BLOCK_BYTES / 2)
                .count();
    }

    private static long governed(Chain chain, Predicate<Change> counted) {
        return chain.deeds().stream()
                .filter(deed -> deed instanceof Enactment.Governed act
                        && counted.test(act.proposal().change()))
                .count();
    }

    private static long swaps(Consortium consortium) {
        long swaps = 0;
        Committee sitting = consortium.genesis().roster().committee();
        for (long height = 1; height <= consortium.chain().height(); height++) {
            Committee next = consortium.chain().commitAt(height).nextCommittee();
            if (next == null) continue;
            for (var member : next.members()) swaps += sitting.seatOf(member.name()) == Committee.NO_SEAT ? 1 : 0;
            sitting = next;
        }
        return swaps;
    }

    private static long swapsForCrowding(Chain chain) {
        return chain.deeds().stream()
                .filter(deed -> deed instanceof Enactment.Swapped swapped
                        && new Complaint(swapped.leaving(), Complaint.Reason.CROWDED).equals(swapped.complaint()))
                .count();
    }

    private static long takeovers(Consortium consortium) {
        return consortium.banks().stream()
                .mapToLong(bank -> bank.gateways().stream()
                                .mapToLong(SimGateway::takeovers)
                                .sum()
                        - 1)
                .sum();
    }
}
