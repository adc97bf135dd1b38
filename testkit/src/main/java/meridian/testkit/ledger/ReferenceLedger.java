package meridian.testkit.ledger;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Consent;
import meridian.protocol.operation.Kind;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Outcome;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.AccountState;
import meridian.protocol.proof.AccountState.Status;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.replica.membership.MembershipState;
import org.jspecify.annotations.Nullable;

/// The rules of `docs/ledger.md` on plain maps, sharing no code with the replica. It is slow and obvious, for checking
/// outcomes and balances on small ledgers. It leaves out the limits on open holds, approvals and references, and
/// on how many holds one block expires or shortens.
public final class ReferenceLedger {
    private static final long APPROVAL_LIFE_MS = 7 * 24 * 3_600_000L;

    /// A debit or a credit, with the balance that it left.
    public record Posting(AccountId account, long change, long balance) {}

    private record HoldName(int bank, UUID id) {}

    private record Terms(boolean issue, AccountId account, long amount, Reference reference) {}

    /// @param key the treasury key that signed it, or null under version 1
    private record Approved(@Nullable PublicKey key, long untilMs) {}

    private final SigningDomain domain;
    private final SortedMap<AccountId, Long> balances = new TreeMap<>();
    private final Map<AccountId, Status> statuses = new HashMap<>();
    private final Map<HoldName, Operation.Hold> holds = new LinkedHashMap<>();
    private final Map<Terms, Map<Integer, Approved>> approved = new HashMap<>();
    private final Map<Integer, Long> opened = new HashMap<>();
    private final Map<Integer, Long> checksRestoredAt = new HashMap<>();
    private final Set<Reference> settled = new HashSet<>();
    private final Set<Integer> closers = new HashSet<>();
    private final List<Posting> postings = new ArrayList<>();
    private final ReferenceWindow window = new ReferenceWindow();
    private Roster roster;
    private boolean isFirstVersion;
    private boolean guardsMoney;
    private int rulesVersion;
    private long day = 1;

    public ReferenceLedger(Map<AccountId, Long> opening, Roster roster, int rulesVersion, SigningDomain domain) {
        this.roster = roster;
        this.isFirstVersion = rulesVersion == 1;
        this.guardsMoney = !isFirstVersion;
        this.rulesVersion = rulesVersion;
        this.domain = domain;
        balances.putAll(opening);
        opening.keySet().forEach(account -> statuses.put(account, Status.OPEN));
    }

    /// What the next blocks are judged by.
    public void govern(MembershipState state, long height) {
        roster = state.roster();
        isFirstVersion = state.rules().at(height) == 1;
        guardsMoney = state.guardsMoneyAt(height);
        rulesVersion = state.rules().at(height);
        window.govern(state.fifth(), height);
    }

    public ReferenceWindow window() {
        return window;
    }

    /// The outcomes of one applied batch, in a block of that time.
    public List<Outcome> apply(int bank, List<Operation> operations, long timeMs) {
        var outcomes = new ArrayList<Outcome>();
        var group = new ArrayList<Operation>();
        for (Operation operation : operations) {
            group.add(operation);
            if (operation instanceof Operation.Transfer transfer && transfer.linked()) continue;
            if (group.size() == 1) outcomes.add(applyAlone(bank, operation, timeMs));
            else outcomes.addAll(allOrNone(bank, group, timeMs));
            group.clear();
        }
        return outcomes;
    }

    /// Ends a block, and returns the holds that expired in it, the earliest first.
    public List<Operation.Hold> endBlock(long timeMs) {
        window.endBlock(timeMs);
        var expired = holds.values().stream()
                .filter(hold -> hold.expiresMs() < timeMs)
                .sorted(Comparator.comparingLong(Operation.Hold::expiresMs))
                .toList();
        holds.values().removeIf(hold -> hold.expiresMs() < timeMs);
        long latestMs = latestExpiry(timeMs);
        holds.replaceAll((_, h) -> new Operation.Hold(
                h.id(), h.from(), h.to(), h.amount(), Math.min(h.expiresMs(), latestMs), h.reference()));
        if (areEnough(closers, -1)) {
            closers.clear();
            day++;
        }
        return expired;
    }

    public Optional<AccountState> state(AccountId account) {
        return Optional.ofNullable(statuses.get(account))
                .map(status -> new AccountState(status, balance(account), held(account)));
    }

    public SortedMap<AccountId, Long> balances() {
        return new TreeMap<>(balances);
    }

    /// Every debit and credit so far, in order.
    public List<Posting> postings() {
        return List.copyOf(postings);
    }

    public long supply() {
        return balances.values().stream().reduce(0L, Math::addExact);
    }

    public long day() {
        return day;
    }

    private boolean areEnough(Set<Integer> banks, int beneficiary) {
        List<Integer> standing = roster.banks().stream()
                .filter(bank -> bank.charter().governs() && !bank.suspended() && !(guardsMoney && bank.barred()))
                .map(Bank::index)
                .toList();
        List<Integer> heard = standing.stream()
                .filter(bank -> !guardsMoney || bank != beneficiary)
                .toList();
        long needed = roster.parameters().get(Parameter.FUNDING_APPROVALS);
        if (guardsMoney) needed = Math.max(Math.min(needed, heard.size()), standing.size() / 3 + 1);
        return heard.stream().filter(banks::contains).count()
                >= Math.max(needed, roster.committee().faults() + 1);
    }

    private long latestExpiry(long timeMs) {
        return isFirstVersion ? Long.MAX_VALUE : timeMs + roster.parameters().get(Parameter.HOLD_LIFE_MILLIS);
    }

    private boolean mayOpenAnother(int bank) {
        long total = roster.parameters().get(Parameter.NEW_ACCOUNTS);
        long sharers = roster.banks().stream()
                .filter(each -> each.charter().sharesEqually())
                .count();
        long share = total / Math.max(1, sharers);
        long quota = share;
        for (Bank each : roster.banks()) {
            var own = each.charter().quotas();
            if (own == null) continue;
            total += own.accounts() - (each.charter().sharesEqually() ? share : 0);
            if (each.index() == bank) quota = own.accounts();
        }
        return opened.getOrDefault(bank, 0L) < quota
                && (rulesVersion >= 4 || opened.values().stream().reduce(0L, Long::sum) < total);
    }

    private List<Outcome> allOrNone(int bank, List<Operation> group, long timeMs) {
        var before = balances();
        int postingsBefore = postings.size();
        for (int i = 0; i < group.size(); i++) {
            Outcome outcome = apply(bank, group.get(i), timeMs);
            if (outcome == Outcome.APPLIED) continue;
            balances.putAll(before);
            postings.subList(postingsBefore, postings.size()).clear();
            var outcomes = new ArrayList<>(
                    group.stream().map(_ -> Outcome.LINKED_DECLINED).toList());
            outcomes.set(i, outcome);
            return outcomes;
        }
        return group.stream().map(_ -> Outcome.APPLIED).toList();
    }

    private Outcome applyAlone(int bank, Operation operation, long timeMs) {
        if (!(operation instanceof Operation.Transfer t)) return apply(bank, operation, timeMs);
        return orElse(
                refusal(t.from(), t.to(), t.amount(), t.deadlineMs() < timeMs).or(() -> window.admit(t, roster)),
                () -> move(t.from(), t.to(), t.amount()));
    }

    private Outcome apply(int bank, Operation operation, long timeMs) {
        return switch (operation) {
            case Operation.Transfer t ->
                orElse(
                        refusal(t.from(), t.to(), t.amount(), t.deadlineMs() < timeMs),
                        () -> move(t.from(), t.to(), t.amount()));
            case Operation.Cancel _ -> Outcome.CANCELLED;
            case Operation.AccountChange change -> change(change.kind(), change.account());
            case Operation.Hold hold -> hold(hold, timeMs);
            case Operation.HoldDecision decision -> decide(decision, timeMs);
            case Operation.Funding funding
            when !roster.bank(bank).governs()
                    && (funding.kind() == Kind.APPROVE_ISSUE || funding.kind() == Kind.APPROVE_REDEEM) ->
                Outcome.NOT_A_GOVERNOR;
            case Operation.Funding funding -> fund(bank, funding, timeMs);
            case Operation.CloseDay close ->
                !roster.bank(bank).governs()
                        ? Outcome.NOT_A_GOVERNOR
                        : orElse(when(close.day() != day, Outcome.WRONG_DAY), () -> closers.add(bank));
        };
    }

    private Outcome change(Kind kind, AccountId account) {
        Status status = statuses.get(account);
        if (status == Status.CLOSED) return Outcome.ACCOUNT_CLOSED;
        if (kind == Kind.OPEN) {
            if (status != null) return Outcome.ACCOUNT_EXISTS;
            long owned = balances.keySet().stream()
                    .filter(other -> other.bank() == account.bank())
                    .count();
            if (roster.bank(account.bank()).charter().quotas() == null
                    && owned >= roster.parameters().get(Parameter.ACCOUNTS_PER_BANK)) return Outcome.QUOTA_EXCEEDED;
            if (!isFirstVersion) {
                if (!mayOpenAnother(account.bank())) return Outcome.QUOTA_EXCEEDED;
                opened.merge(account.bank(), 1L, Long::sum);
            }
            balances.put(account, 0L);
        } else if (status == null) {
            return Outcome.UNKNOWN_ACCOUNT;
        }
        if (kind == Kind.CLOSE && balance(account) != 0) return Outcome.BALANCE_NOT_ZERO;
        statuses.put(account, kind == Kind.CLOSE ? Status.CLOSED : kind == Kind.FREEZE ? Status.FROZEN : Status.OPEN);
        return Outcome.APPLIED;
    }

    private Outcome hold(Operation.Hold hold, long timeMs) {
        var name = new HoldName(hold.from().bank(), hold.id());
        return orElse(
                refusal(hold.from(), hold.to(), hold.amount(), hold.expiresMs() < timeMs)
                        .or(() -> when(holds.containsKey(name), Outcome.HOLD_EXISTS))
                        .or(() -> when(hold.expiresMs() > latestExpiry(timeMs), Outcome.EXPIRY_TOO_FAR)),
                () -> holds.put(
                        name,
                        new Operation.Hold(
                                hold.id(),
                                hold.from(),
                                hold.to(),
                                hold.amount(),
                                hold.expiresMs(),
                                isFirstVersion ? Reference.NONE : hold.reference())));
    }

    private Outcome decide(Operation.HoldDecision decision, long timeMs) {
        var name = new HoldName(decision.from().bank(), decision.holdId());
        Operation.Hold hold = holds.get(name);
        if (hold == null || hold.expiresMs() < timeMs || hold.amount() != decision.amount())
            return Outcome.UNKNOWN_HOLD;
        if (!hold.from().equals(decision.from()) || !hold.to().equals(decision.to())) return Outcome.UNKNOWN_HOLD;
        if (!decision.reference().isEmpty() && !decision.reference().equals(hold.reference()))
            return Outcome.UNKNOWN_HOLD;
        if (decision.kind() == Kind.VOID_HOLD) return orElse(Optional.empty(), () -> holds.remove(name));
        boolean isPayerBarred =
                rulesVersion >= 4 && roster.bank(hold.from().bank()).suspended();
        Optional<Outcome> refusal = cannotPay(hold.from())
                .or(() -> cannotBePaid(hold.to()))
                .or(() -> when(isPayerBarred, Outcome.PAYER_BANK_SUSPENDED));
        return orElse(refusal, () -> {
            holds.remove(name);
            move(hold.from(), hold.to(), hold.amount());
        });
    }

    private Outcome fund(int bank, Operation.Funding funding, long timeMs) {
        if (funding.amount() < 1) return Outcome.INVALID_AMOUNT;
        if (settled.contains(funding.reference())) return Outcome.REFERENCE_USED;
        boolean issue = funding.kind() == Kind.ISSUE || funding.kind() == Kind.APPROVE_ISSUE;
        AccountId account = funding.account();
        var terms = new Terms(issue, account, funding.amount(), funding.reference());
        Map<Integer, Approved> approvals = approved.computeIfAbsent(terms, _ -> new HashMap<>());
        if (funding.kind().isApproval()) return approve(bank, funding, approvals, timeMs);
        var counting = new HashSet<Integer>();
        approvals.forEach((approver, approval) -> {
            PublicKey key = roster.bank(approver).treasuryKey();
            boolean isInForce = !guardsMoney || (key != null && key.equals(approval.key()));
            if (isInForce && approval.untilMs() >= timeMs) counting.add(approver);
        });
        if (!areEnough(counting, account.bank())) return Outcome.NOT_APPROVED;
        Optional<Outcome> refusal = issue
                ? cannotBePaid(account).or(() -> when(supply() + funding.amount() < 0, Outcome.OVERFLOW))
                : cannotPay(account).or(() -> lacks(account, funding.amount()));
        return orElse(refusal, () -> {
            settled.add(funding.reference());
            post(account, issue ? funding.amount() : -funding.amount());
        });
    }

    private Outcome approve(int bank, Operation.Funding approval, Map<Integer, Approved> approvals, long timeMs) {
        Consent consent = approval.consent();
        long untilMs = Math.min(timeMs + APPROVAL_LIFE_MS, consent == null ? Long.MAX_VALUE : consent.expiresMs());
        if (untilMs < timeMs) return Outcome.DEADLINE_PASSED;
        PublicKey key = guardsMoney ? roster.bank(bank).treasuryKey() : null;
        if (guardsMoney) {
            if (approval.account().bank() == bank) return Outcome.OWN_ACCOUNT;
            if (!roster.hasBank(approval.account().bank())) return Outcome.UNKNOWN_ACCOUNT;
            if (consent == null || key == null) return Outcome.NOT_SIGNED;
            long restoredAt = Math.max(timeMs, checksRestoredAt.getOrDefault(bank, 0L)) + 100;
            if (restoredAt > timeMs + 256 * 100) return Outcome.QUOTA_EXCEEDED;
            checksRestoredAt.put(bank, restoredAt);
            if (!domain.verify(key, approval.terms(roster, consent.expiresMs()), consent.signature()))
                return Outcome.NOT_SIGNED;
        }
        approvals.put(bank, new Approved(key, untilMs));
        return Outcome.APPLIED;
    }

    private Optional<Outcome> refusal(AccountId from, AccountId to, long amount, boolean late) {
        return when(amount < 1, Outcome.INVALID_AMOUNT)
                .or(() -> when(late, Outcome.DEADLINE_PASSED))
                .or(() -> cannotPay(from))
                .or(() -> cannotBePaid(to))
                .or(() -> lacks(from, amount));
    }

    private Optional<Outcome> cannotPay(AccountId account) {
        return byStatus(account, Outcome.UNKNOWN_PAYER, Outcome.PAYER_CLOSED, Outcome.PAYER_FROZEN);
    }

    private Optional<Outcome> cannotBePaid(AccountId account) {
        return byStatus(account, Outcome.UNKNOWN_PAYEE, Outcome.PAYEE_CLOSED, Outcome.PAYEE_FROZEN)
                .or(() -> when(
                        rulesVersion >= 3 && roster.bank(account.bank()).suspended(), Outcome.PAYEE_BANK_SUSPENDED));
    }

    private Optional<Outcome> byStatus(AccountId account, Outcome unknown, Outcome closed, Outcome frozen) {
        Status status = statuses.get(account);
        if (status == null) return Optional.of(unknown);
        return when(status != Status.OPEN, status == Status.CLOSED ? closed : frozen);
    }

    private Optional<Outcome> lacks(AccountId account, long amount) {
        return when(balance(account) - held(account) < amount, Outcome.INSUFFICIENT_FUNDS);
    }

    private void move(AccountId from, AccountId to, long amount) {
        post(from, -amount);
        post(to, amount);
    }

    private void post(AccountId account, long change) {
        postings.add(new Posting(account, change, balances.merge(account, change, Math::addExact)));
    }

    private long balance(AccountId account) {
        return Objects.requireNonNull(balances.get(account));
    }

    private long held(AccountId account) {
        return holds.values().stream()
                .filter(hold -> hold.from().equals(account))
                .mapToLong(Operation.Hold::amount)
                .sum();
    }

    private static Optional<Outcome> when(boolean condition, Outcome refusal) {
        return condition ? Optional.of(refusal) : Optional.empty();
    }

    private static Outcome orElse(Optional<Outcome> refusal, Runnable effect) {
        if (refusal.isEmpty()) effect.run();
        return refusal.orElse(Outcome.APPLIED);
    }
}
