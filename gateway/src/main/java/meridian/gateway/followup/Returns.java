package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.client.Await;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.courier.Courier;
import meridian.gateway.iso.Instruction;
import meridian.gateway.iso.LedgerCalls;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.Stored;
import meridian.gateway.iso.Translator;
import meridian.gateway.payer.Allowance;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.payer.BeforeSigning;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.port.Loop;
import org.jspecify.annotations.Nullable;

/// Pays a bank's returns, unasked. Each rests on a credit in the bank's proven feed, and is told of once it is paid.
public final class Returns {
    private static final Duration PAUSE = Duration.ofMillis(50);
    /// For how long a return goes on after its caller has been answered.
    private static final Duration AFTERWARDS = Duration.ofSeconds(20);
    private final Gateway gateway;
    private final Loop loop;
    private final Originals originals;
    private final Courier courier;
    private final BankPayer payer;

    public Returns(Gateway gateway, Loop loop, Originals originals, Courier courier, BankPayer payer) {
        this.payer = payer;
        this.gateway = gateway;
        this.loop = loop;
        this.originals = originals;
        this.courier = courier;
    }

    /// Any thread may call it. The returns of one payment are decided in their order.
    public CompletableFuture<List<Settlement>> pay(
            OwnIds ownIds,
            Translator translator,
            List<Return> returns,
            List<byte[]> cuttings,
            Allowance allowance,
            Await await,
            Duration timeout) {
        Runnable release = allowance.tryHold(cuttings).orElse(null);
        if (release == null)
            return completedFuture(returns.stream()
                    .map(each -> Settlement.uncertified(each.id(), Status.REFUSED, Reasons.OVERLOADED))
                    .toList());
        var request = new Request(
                ownIds,
                translator,
                await,
                loop.nanoTime() + timeout.plus(AFTERWARDS).toNanos());
        var last = new HashMap<List<UUID>, CompletableFuture<?>>();
        var all = new ArrayList<CompletableFuture<Courier.Telling>>();
        var ones = new ArrayList<One>();
        var told = new ArrayList<CompletableFuture<?>>();
        for (int i = 0; i < returns.size(); i++) {
            var one = new One(request, returns.get(i), cuttings.get(i));
            ones.add(one);
            List<UUID> original =
                    returns.get(i).original().ids(gateway.genesis().roster());
            all.add(last.getOrDefault(original, CompletableFuture.allOf())
                    .thenCompose(_ -> one.settle())
                    .thenApply(one::tell));
            last.put(original, all.getLast());
            told.add(all.getLast().thenCompose(Courier.Telling::over));
        }
        var ended = CompletableFuture.allOf(told.toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, _) -> release.run())
                // Completing a stage early would skip its action.
                .copy();
        loop.after(timeout, () -> ended.complete(null));
        return ended.thenApplyAsync(
                _ -> IntStream.range(0, returns.size())
                        .mapToObj(i -> all.get(i)
                                .thenApply(Courier.Telling::answer)
                                .getNow(Settlement.underWay(ones.get(i).sent.id())))
                        .toList(),
                ownIds.executor());
    }

    private record Request(OwnIds ownIds, Translator translator, Await await, long endNanos) {}

    private final class One {
        private final Request request;
        private volatile Return sent;
        private final byte[] cutting;
        private final long amount;
        private final Map<Leg, Originals.Kept> offers = new ConcurrentHashMap<>();
        private Return.@Nullable Credit credit;
        /// The id of the payment that it is of, even if it no longer fits that.
        private @Nullable UUID original;
        /// Then it cannot pay again, so a resend need not read the claims.
        private boolean isUsed;

        /// Its ids as a return of the payments that it would mean in other zones.
        private List<UUID> ofOtherDays = List.of();

        One(Request request, Return sent, byte[] cutting) {
            this.request = request;
            this.sent = sent;
            this.cutting = cutting;
            amount = Translator.amountOf(sent.transaction(), gateway.genesis());
        }

        CompletableFuture<Settlement> settle() {
            return originals
                    .creditsOf(sent.original(), timeLeft())
                    .thenCombine(originals.creditsInOtherZones(sent.original(), timeLeft()), (own, others) -> {
                        ofOtherDays = others.stream()
                                .map(each -> sent.of(each.id()).id())
                                .toList();
                        return own.isEmpty() ? others : own;
                    })
                    .thenComposeAsync(this::lookUpOffers, request.ownIds.executor())
                    .thenComposeAsync(this::identify, request.ownIds.executor())
                    .thenComposeAsync(this::obstacle, request.ownIds.executor())
                    .thenComposeAsync(this::settle, request.ownIds.executor())
                    .exceptionally(failure -> LedgerCalls.unavailable(sent.id(), failure));
        }

        private CompletableFuture<Settlement> settle(Optional<Obstacle> obstacle) {
            String bank = gateway.roster().nameOfBank(gateway.bank());
            List<UUID> others = Stream.concat(
                            ofOtherDays.stream(),
                            sent.idsInOtherZones(gateway.genesis().roster()))
                    .distinct()
                    .toList();
            Instruction instruction = sent.instruction(bank, credit, amount, others, obstacle.orElse(null));
            BeforeSigning saving = (transfer, seal, goOn) -> {
                var _ = courier.before(transfer, seal, original, cutting).thenRun(goOn);
            };
            return payer.payReturn(
                    instruction, saving, new BankPayer.Caller(request.await, timeLeft(), request.ownIds.executor()));
        }

        /// Only if none fits by the directory, so that no bank's offer can draw a return away from another's payment.
        private CompletableFuture<List<Leg>> lookUpOffers(List<Leg> credits) {
            if (!fitting(credits).isEmpty()) return completedFuture(credits);
            return CompletableFuture.allOf(credits.stream()
                            .filter(each -> each.doubt() == null && each.isSealed())
                            .map(each -> originals.recordOf(each).thenAccept(kept -> offers.put(each, kept)))
                            .toArray(CompletableFuture<?>[]::new))
                    .thenApply(_ -> credits);
        }

        /// Takes its id from the payment that it means, and gives the credits under that payment's id. If its
        /// text gives another id, that first gets a pointer. So no copy goes elsewhere, whatever is credited
        /// later.
        private CompletableFuture<List<Leg>> identify(List<Leg> credits) {
            if (credits.isEmpty()) return completedFuture(credits);
            return request.ownIds
                    .firstStored(List.of(sent.id()), timeLeft())
                    .thenComposeAsync(
                            used -> {
                                isUsed = used.isPresent();
                                if (used.isPresent()) return follow(used.get(), credits);
                                boolean isRejected = credits.stream()
                                        .map(this::obstacleTo)
                                        .allMatch(why -> why != null && why.canReject());
                                List<UUID> ids = (isRejected ? credits : fitting(credits))
                                        .stream()
                                                .map(each -> sent.of(each.id()).id())
                                                .distinct()
                                                .toList();
                                if (ids.size() != 1 || ids.contains(sent.id())) return completedFuture(credits);
                                return request.ownIds
                                        .point(sent.id(), ids.getFirst(), timeLeft())
                                        .thenCompose(_ -> identify(credits));
                            },
                            request.ownIds.executor());
        }

        private CompletableFuture<List<Leg>> follow(Stored used, List<Leg> credits) {
            UUID id = requireNonNullElse(used.pointsTo(), used.id());
            List<Leg> meant = credits.stream()
                    .filter(each -> sent.of(each.id()).id().equals(id))
                    .toList();
            if (meant.isEmpty()) return completedFuture(meant);
            original = meant.getFirst().id();
            if (id.equals(sent.id())) return completedFuture(meant);
            sent = sent.of(original);
            return identify(meant);
        }

        private List<Leg> fitting(List<Leg> credits) {
            return credits.stream().filter(each -> obstacleTo(each) == null).toList();
        }

        /// One of a list that was cut also stands for the unread ones of its bank. So all of that list fit
        /// unless the bank does not, and none is chosen.
        private @Nullable Obstacle obstacleTo(Leg paid) {
            if (paid.doubt() == Obstacle.AMBIGUOUS_ORIGINAL)
                return sent.parties().obstacleToBank(paid.payer(), request.translator);
            if (paid.doubt() != null) return paid.doubt();
            Originals.Kept kept = offers.get(paid);
            Obstacle why = sent.obstacleTo(paid.credit(), kept == null ? null : kept.offer(), request.translator);
            // The gateway that had the offer may pay it.
            boolean lacksOffer = kept != null && kept.wasOffered() && kept.offer() == null;
            return lacksOffer && why != null && why.canReject() ? Obstacle.CONFLICTING_IDENTIFIERS : why;
        }

        private CompletableFuture<Optional<Obstacle>> obstacle(List<Leg> credits) {
            List<Leg> fitting = fitting(credits);
            if (fitting.size() == 1) {
                credit = fitting.getFirst().credit();
                original = credit.id();
            }
            Obstacle why = sent.obstacleAt(gateway.bank(), request.translator);
            if (why != null) return completedFuture(Optional.of(why));
            if (fitting.size() > 1) return completedFuture(Optional.of(Obstacle.AMBIGUOUS_ORIGINAL));
            if (fitting.size() == 1)
                return isUsed ? completedFuture(Optional.empty()) : claimUnlessMoved(fitting.getFirst());
            // It is rejected only if no credit leaves a doubt.
            return completedFuture(credits.stream()
                    .map(each -> requireNonNull(obstacleTo(each)))
                    .min(Comparator.comparing(Obstacle::canReject).thenComparing(Obstacle.NOT_THE_PAYING_BANK::equals))
                    .or(() -> Optional.of(Obstacle.NOT_CREDITED)));
        }

        private CompletableFuture<Optional<Obstacle>> claimUnlessMoved(Leg paid) {
            return request.ownIds
                    .firstStored(ofOtherDays, timeLeft())
                    .thenCompose(used -> used.isPresent()
                            ? completedFuture(Optional.of(Obstacle.CONFLICTING_IDENTIFIERS))
                            : claimUnlessInDoubt(paid));
        }

        private CompletableFuture<Optional<Obstacle>> claimUnlessInDoubt(Leg paid) {
            return originals
                    .recordOf(paid)
                    .thenComposeAsync(
                            kept -> {
                                Obstacle doubt =
                                        sent.doubtAbout(paid.credit(), kept.seal(), kept.offer(), request.translator);
                                return doubt == null ? claim(paid.credit()) : completedFuture(Optional.of(doubt));
                            },
                            request.ownIds.executor());
        }

        private CompletableFuture<Optional<Obstacle>> claim(Return.Credit paid) {
            return CompletableFuture.supplyAsync(
                            () -> courier.hasRoomForPaid(paid.from().bank()), loop::post)
                    .thenCompose(hasRoom -> hasRoom
                            ? request.ownIds.claim(paid, sent, amount, this::pause, timeLeft())
                            : completedFuture(Optional.of(Obstacle.TOO_MANY_MESSAGES)));
        }

        /// The bank that was paid is told, whatever the return would fit by now.
        Courier.Telling tell(Settlement settled) {
            Operation.Transfer stored = settled.stored();
            AccountId paid = stored != null ? stored.to() : credit == null ? null : credit.from();
            return paid == null || original == null
                    ? Courier.Telling.ofNothing(settled)
                    : courier.tellOf(settled, sent.transaction().content(), paid.bank(), original, cutting);
        }

        private CompletableFuture<?> pause() {
            return CompletableFuture.runAsync(() -> {}, task -> loop.after(PAUSE, task));
        }

        private Duration timeLeft() {
            return Duration.ofNanos(Math.max(0, request.endNanos - loop.nanoTime()));
        }
    }
}
