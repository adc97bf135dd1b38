package meridian.testkit.invariant;

import static meridian.testkit.invariant.Promise.CERTIFIED_IS_TRUE;
import static meridian.testkit.invariant.Promise.ONLY_FINAL_IS_SEEN;
import static meridian.testkit.invariant.Promise.READS_NEVER_GO_BACK;
import static meridian.testkit.invariant.Promise.RIGHT_RESULTS;
import static meridian.testkit.invariant.Promise.UNKNOWN_ONLY_IF_SO;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import meridian.client.Answer;
import meridian.client.Await;
import meridian.client.Basis;
import meridian.client.Feed;
import meridian.client.Lookup;
import meridian.client.Reasons;
import meridian.client.StampedIds;
import meridian.client.Status;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// Holds everything that gateways tell their banks against the [Chain]. What one has returned binds all
/// the bank's gateways, or only itself if a read brings a floor of its own.
public final class Banks {
    private final Checker checker;
    private final Map<Integer, BankRecord> records = new HashMap<>();

    private final Map<Integer, Long> highestOfBank = new HashMap<>();
    private final Map<String, Long> highestOfGateway = new HashMap<>();
    private final Map<Integer, Long> shortestHorizonMs = new HashMap<>();
    private final Set<Integer> hostile = new HashSet<>();

    private record BanksId(int bank, UUID id) {}

    /// What was executed while nothing was promised to its bank, so an id may have several outcomes.
    private final Map<BanksId, List<Placement>> unpromised = new HashMap<>();

    /// Of any bank, since a payee must be able to read what its payer was told.
    private long highestEarly;

    Banks(Checker checker) {
        this.checker = checker;
    }

    /// The bank signs batches by hand from now on, so its ids may repeat.
    public void distrust(int bank) {
        hostile.add(bank);
    }

    /// Where an honest bank's id is on the ledger.
    public @Nullable Placement placementOf(int bank, UUID id) {
        return recordOf(bank).placementOf(id);
    }

    /// All that the ledger has made of an id, also if its bank is a rogue.
    public List<Placement> placementsOf(int bank, UUID id) {
        var all = new ArrayList<>(unpromised.getOrDefault(new BanksId(bank, id), List.of()));
        Placement promised = placementOf(bank, id);
        if (promised != null) all.add(promised);
        return all;
    }

    /// Notes a call as it reaches a gateway, and returns what must be shown its answer.
    public Consumer<Answer> submitted(int bank, String gateway, Operation operation, Await await) {
        return submitted(bank, gateway, operation, List.of(), await);
    }

    /// The same for one of several operations, which have these ids.
    public Consumer<Answer> submitted(int bank, String gateway, Operation operation, List<UUID> call, Await await) {
        var attempt = recordOf(bank).attempted(gateway, operation);
        return answer -> {
            if (!isPromised(bank)) return;
            CERTIFIED_IS_TRUE.require(
                    await == Await.FIRST || !answer.basis().isEarly(),
                    () -> "a caller who waits for COMMITs got " + answer);
            if (answer.appliedAt().isPresent() && answer.height() > checker.certifiedHeight()) {
                CERTIFIED_IS_TRUE.require(await == Await.FIRST, () -> "a caller who waits for COMMITs got " + answer);
                checker.answeredEarly(answer.height(), checker.early().anyGradeAt(answer.height()));
            }
            if (answer.status() == Status.EXPIRED)
                requireBehindHorizon(
                        bank, answer.reason().equals(Reasons.LINKED_ID_EXPIRED) ? call : List.of(operation.id()));
            recordOf(bank).answered(attempt, answer, certifiedHeightFor(answer));
            if (await == Await.FIRST && answer.status().isCertified() && !answer.replayed())
                checker.early().answered(answer.basis());
            returned(bank, gateway, answer.height());
        };
    }

    /// Checks that an answer has the certificate that it names, and returns how high those of that kind reach.
    public long certifiedHeightFor(Answer answer) {
        CERTIFIED_IS_TRUE.require(
                answer.status().isCertified() == (answer.basis() != Basis.NONE), () -> "a bank got " + answer);
        if (!answer.basis().isEarly() || !checker.isWithinFaultModel()) return checker.certifiedHeight();
        checker.answeredEarly(answer.height(), answer.basis());
        highestEarly = Math.max(highestEarly, answer.height());
        return answer.height();
    }

    /// The highest height that any bank has been answered from an early certificate.
    public long highestEarly() {
        return highestEarly;
    }

    /// A gateway is putting a batch of this height into its index of ids.
    public void indexed(String gateway, long height) {
        ONLY_FINAL_IS_SEEN.require(
                height <= checker.certifiedHeight() || !checker.isWithinFaultModel(),
                () -> gateway + " indexes height " + height + ", which has no COMMIT certificate");
    }

    /// A gateway has started, or its index is damaged, so it need not know the outcomes that it gave before.
    public void forgot(int bank, String gateway) {
        recordOf(bank).forgot(gateway);
        highestOfGateway.remove(gateway);
    }

    /// One of the bank's gateways runs with this horizon for ids, which is zero for none.
    public void hasHorizon(int bank, Duration horizon) {
        if (horizon.isPositive()) shortestHorizonMs.merge(bank, horizon.toMillis(), Math::min);
    }

    private void requireBehindHorizon(int bank, List<UUID> anyOf) {
        Long horizonMs = shortestHorizonMs.get(bank);
        long ledgerMs = checker.chain().commitAt(checker.chain().height()).timeMillis();
        UNKNOWN_ONLY_IF_SO.require(
                horizonMs != null
                        && anyOf.stream()
                                .mapToLong(id ->
                                        StampedIds.stampOf(id.getMostSignificantBits(), id.getLeastSignificantBits()))
                                .anyMatch(stampMs -> stampMs < ledgerMs - horizonMs),
                () -> anyOf + " was called expired, and by the ledger's time is behind no horizon of its bank");
    }

    /// A caller who follows the manual drops this id, and may pay under another.
    public void gaveUp(int bank, UUID id) {
        if (isPromised(bank)) recordOf(bank).gaveUp(id);
    }

    public Read beginRead(int bank, String gateway, long minHeight, boolean ownFloor) {
        long seen = ownFloor && minHeight > 0
                ? highestOfGateway.getOrDefault(gateway, 0L)
                : Math.max(highestEarly, highestOfBank.getOrDefault(bank, 0L));
        return new Read(bank, gateway, Math.max(minHeight, seen));
    }

    void executed(int bank, Placement placement) {
        if (isPromised(bank)) {
            recordOf(bank).executed(placement);
            return;
        }
        unpromised
                .computeIfAbsent(new BanksId(bank, placement.operation().id()), _ -> new ArrayList<>(1))
                .add(placement);
    }

    private void returned(int bank, String gateway, long height) {
        highestOfGateway.merge(gateway, height, Math::max);
        highestOfBank.merge(bank, height, Math::max);
    }

    private boolean isPromised(int bank) {
        return !hostile.contains(bank) && checker.isWithinFaultModel();
    }

    private BankRecord recordOf(int bank) {
        return records.computeIfAbsent(bank, _ -> new BankRecord());
    }

    /// A read that has begun, and must be shown what it returns.
    public final class Read {
        private final int bank;
        private final String gateway;
        private final long floor;

        private Read(int bank, String gateway, long floor) {
            this.bank = bank;
            this.gateway = gateway;
            this.floor = floor;
        }

        public void found(AccountId account, Optional<AccountState> state, long height, boolean isEarly) {
            if (!isPromised(bank)) return;
            heldAt(height, isEarly ? checker.early().height() : 0);
            Optional<AccountState> truth = checker.chain().accountAt(account, height);
            READS_NEVER_GO_BACK.require(
                    truth.equals(state),
                    () -> account + " was read as " + state + " at " + height + ", but was " + truth);
        }

        public void found(UUID id, Lookup lookup) {
            if (!isPromised(bank)) return;
            Answer answer = lookup.answer();
            boolean isOutcome = answer != null && answer.status().isCertified();
            long certified = answer == null ? 0 : certifiedHeightFor(answer);
            heldAt(lookup.asOf(), isOutcome ? checker.early().height() : 0);
            Placement placement = placementOf(bank, id);
            if (answer != null && answer.status() == Status.EXPIRED) {
                requireBehindHorizon(bank, List.of(id));
            } else if (answer == null || !isOutcome) {
                CERTIFIED_IS_TRUE.require(
                        placement == null || placement.height() > lookup.asOf(),
                        () -> gateway + " did not find " + placement + " as of " + lookup.asOf());
            } else {
                recordOf(bank).requireTrue(id, answer, Math.min(certified, lookup.asOf()));
                recordOf(bank).countIfFirst(id, answer);
            }
        }

        public void found(UUID id, Receipt receipt) {
            if (!isPromised(bank)) return;
            var proved = new Placement(receipt.operation(), receipt.outcome(), receipt.height(), receipt.index());
            CERTIFIED_IS_TRUE.require(
                    proved.equals(placementOf(bank, id)), () -> "the receipt of " + id + " shows " + proved);
        }

        /// A page of the feed that was asked for from the start of a height must explain every balance of the bank.
        public void found(long fromHeight, Feed feed) {
            if (!isPromised(bank)) return;
            heldAt(feed.asOf(), checker.early().height());
            Chain chain = checker.chain();
            var balances = chain.balancesOf(bank, Math.min(fromHeight - 1, feed.throughHeight()));
            for (FeedEntry entry : feed.entries()) {
                if (entry.event() == FeedEntry.Event.DAY_CLOSED) continue;
                long balance = balances.merge(entry.account(), entry.change(), Long::sum);
                RIGHT_RESULTS.require(balance == entry.balance(), () -> entry + " should leave " + balance);
            }
            balances.values().removeIf(balance -> balance == 0);
            RIGHT_RESULTS.require(
                    balances.equals(chain.balancesOf(bank, feed.throughHeight())),
                    () -> "the feed from " + fromHeight + " to " + feed.throughHeight() + " leaves something out");
        }

        public void heldAt(long height) {
            heldAt(height, 0);
        }

        /// @param earlyHeight how high it may hold without a COMMIT certificate
        private void heldAt(long height, long earlyHeight) {
            if (!isPromised(bank)) return;
            READS_NEVER_GO_BACK.require(height >= floor, () -> gateway + " read at " + height + " after " + floor);
            READS_NEVER_GO_BACK.require(
                    height <= Math.max(earlyHeight, checker.certifiedHeight()),
                    () -> gateway + " read at " + height + ", which is not certified");
            returned(bank, gateway, height);
        }
    }
}
