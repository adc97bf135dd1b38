package meridian.gateway.iso;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import meridian.gateway.iso.Instruction.Twins;
import meridian.gateway.iso.Message.Transaction;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// Puts transactions into one ledger's terms.
///
/// @param instantLimit see [Route#limit]
/// @param nowMs this gateway's clock: see [Timetable]
/// @param byBank null for a transaction that is paid unasked
public record Translator(
        Directory directory,
        Payers payers,
        Duration instantLimit,
        long nowMs,
        @Nullable ByBank byBank) {
    public Translator(Directory directory, Payers payers, Duration instantLimit, long nowMs) {
        this(directory, payers, instantLimit, nowMs, null);
    }

    /// Those of one document. Most days have the register of today.
    private final class Routers {
        private final LocalDate lastChange = lastChangeBy(AgentRegister.dayOf(nowMs));
        private final Router today = routerOn(lastChange);
        private final Map<LocalDate, Router> others = new HashMap<>();

        Router on(LocalDate day) {
            LocalDate change = lastChangeBy(day);
            return change.equals(lastChange) ? today : others.computeIfAbsent(change, Translator.this::routerOn);
        }
    }

    private LocalDate lastChangeBy(LocalDate day) {
        return payers.view().register().lastChangeBy(day);
    }

    /// One payment for each transaction, in order.
    public List<Payment> translate(List<Message> messages) {
        var routers = new Routers();
        var payments = new ArrayList<Payment>();
        for (Message message : messages) {
            if (message.transactions().size() == 1) {
                payments.add(translate(message, message.transactions().getFirst(), Twins.NONE, routers));
                continue;
            }
            Predicate<Identity> sharesId =
                    sharing(message, identity -> identity.id(payers.genesis().roster()));
            Predicate<Identity> sharesTidyId = payers.isUpgraded() ? sharing(message, Identity::tidyId) : _ -> false;
            ToLongFunction<Transaction> crowds = Crowds.in(message);
            for (Transaction transaction : message.transactions()) {
                Identity identity = transaction.identity();
                var twins = new Twins(
                        sharesId.test(identity), sharesTidyId.test(identity), crowds.applyAsLong(transaction));
                payments.add(translate(message, transaction, twins.equals(Twins.NONE) ? Twins.NONE : twins, routers));
            }
        }
        return payments;
    }

    /// Between which banks a transaction goes, as its [Payment] has them.
    ///
    /// @param to null unless the payee's account is found
    public record Ends(
            int payerBank, int payeeBank, @Nullable AccountId to) {}

    /// All that the payee's bank needs of [#translate].
    public Ends endsOf(Transaction transaction) {
        Route route = transaction.route();
        Router router = routerOn(lastChangeBy(AgentRegister.dayOf(nowMs)));
        int payeeBank = router.bankOf(route.payeeAgent());
        int payerBank = payers.hasSwitched()
                ? payers.bankOf(transaction.identity())
                : listedBankOf(route, debtorsBankOf(route, router), router);
        return new Ends(payerBank, payeeBank, router.payeesAccount(route, payeeBank, byBank));
    }

    /// Today. Negative unless it names exactly one.
    public int bankOf(Agent agent) {
        return router().bankOf(agent);
    }

    Agent agentOf(int bank) {
        return new Agent("", AgentKey.NAMED + payers.roster().nameOfBank(bank), "");
    }

    boolean knows(Agent agent) {
        return agent.isEmpty() || bankOf(agent) >= 0;
    }

    /// Today's.
    public Router router() {
        return routerOn(AgentRegister.dayOf(nowMs));
    }

    private Router routerOn(LocalDate day) {
        Directory listed =
                payers.hasSwitched() ? directory.withRegister(payers.view().register(), day) : directory;
        return new Router(listed, payers.genesis().currency());
    }

    /// Whether another transaction of the message has the same derived id.
    private static Predicate<Identity> sharing(Message message, Function<Identity, UUID> id) {
        Map<UUID, Long> counts = message.transactions().stream()
                .map(Transaction::identity)
                .filter(identity -> !identity.hasUetr())
                .collect(groupingBy(id, counting()));
        return identity -> !identity.hasUetr() && counts.getOrDefault(id.apply(identity), 0L) > 1;
    }

    private Payment translate(Message message, Transaction transaction, Twins twins, Routers routers) {
        Route route = transaction.route();
        var byRows = new Router(directory, payers.genesis().currency());
        int debtorsBank = debtorsBankOf(route, byRows);
        int listedBank = listedBankOf(route, debtorsBank, byRows);
        int payerBank = payers.hasSwitched() ? payers.bankOf(transaction.identity()) : listedBank;
        Router.Routed routed = routers.today.route(
                route,
                payerBank >= 0 ? payerBank : listedBank,
                routers.on(transaction.identity().day()),
                byBank);
        Timetable.Slot slot = timetable().of(transaction);
        long amount = amountOf(transaction, payers.genesis());
        Obstacle obstacle = obstacleIn(message, transaction, slot, amount, routed.obstacle());
        var instruction = new Instruction(
                transaction.identity(),
                twins,
                transaction.content(),
                transaction.formerContent(),
                routed.isListed() ? transaction.variants().listed() : transaction.variants(),
                routed.from(),
                routed.to(),
                amount,
                slot.deadlineMs(),
                obstacle,
                routed.payeeBank());
        int formerBank = debtorsBank >= 0
                ? debtorsBank
                : byRows.bankOf(route.debtor().agent().inNoSystem());
        boolean wasAnothers =
                formerBank != (payerBank >= 0 ? payerBank : listedBank) && (payerBank >= 0 || listedBank < 0);
        return new Payment(
                message,
                transaction,
                payerBank,
                listedBank,
                wasAnothers ? formerBank : Payers.NONE,
                routed.payeeBank(),
                instruction,
                timetable().leewayOf(message, transaction, slot));
    }

    /// What stops a transaction, whatever its accounts are.
    @Nullable
    Obstacle obstacleIn(Message message, Transaction transaction) {
        return obstacleIn(
                message,
                transaction,
                timetable().asWritten(transaction),
                amountOf(transaction, payers.genesis()),
                null);
    }

    private @Nullable Obstacle obstacleIn(
            Message message, Transaction transaction, Timetable.Slot slot, long amount, @Nullable Obstacle inRoute) {
        Obstacle inFields = obstacleInFields(transaction, slot, amount);
        if (inFields != null) return inFields;
        if (!message.totalsAgree()) return Obstacle.CONTROL_SUM_MISMATCH;
        if (inRoute != null) return inRoute;
        return slot.isDue() ? null : Obstacle.NOT_YET_DUE;
    }

    private Timetable timetable() {
        return new Timetable(payers, instantLimit, nowMs, byBank);
    }

    private static int listedBankOf(Route route, int debtorsBank, Router byRows) {
        int instructing =
                route.payerAgent().equals(route.debtor().agent()) ? debtorsBank : byRows.bankOf(route.payerAgent());
        return instructing >= 0 ? instructing : debtorsBank;
    }

    /// Where earlier releases paid. They passed over `InstgAgt`, and a BIC that is not listed.
    private static int debtorsBankOf(Route route, Router router) {
        Agent debtor = route.debtor().agent();
        int bank = router.bankOf(debtor);
        if (bank >= 0 || router.bankOf(new Agent(debtor.bic(), "", "")) >= 0) return bank;
        return router.bankOf(new Agent("", debtor.system(), debtor.memberId(), debtor.otherScheme(), debtor.otherId()));
    }

    private @Nullable Obstacle obstacleInFields(Transaction transaction, Timetable.Slot slot, long amount) {
        if (!isInCurrency(transaction)) return Obstacle.WRONG_CURRENCY;
        if (transaction.amount().signum() == 0) return Obstacle.ZERO_AMOUNT;
        if (amount == 0) return Obstacle.INVALID_AMOUNT;
        if (transaction.debtor().account().isEmpty()) return Obstacle.NO_PAYER_ACCOUNT;
        if (transaction.creditor().account().isEmpty()) return Obstacle.NO_PAYEE_ACCOUNT;
        if (transaction.route().settlesElsewhere()) return Obstacle.SETTLED_ELSEWHERE;
        return slot.isClear() ? null : Obstacle.UNCLEAR_SETTLEMENT_TIME;
    }

    private boolean isInCurrency(Transaction transaction) {
        return transaction.currency().equals(payers.genesis().currency());
    }

    /// In minor units, or 0 if the ledger cannot express it. In XML the point is always the decimal point, so further
    /// zeros are no ambiguity. Nothing is rounded.
    public static long amountOf(Transaction transaction, Genesis genesis) {
        if (!transaction.currency().equals(genesis.currency())) return 0;
        try {
            return transaction.amount().movePointRight(genesis.decimals()).longValueExact();
        } catch (ArithmeticException _) {
            return 0;
        }
    }
}
