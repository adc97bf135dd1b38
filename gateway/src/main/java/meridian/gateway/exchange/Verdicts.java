package meridian.gateway.exchange;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import meridian.client.UnavailableException;
import meridian.client.core.Gateway;
import meridian.client.post.Post;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.iso.Verdict;
import meridian.gateway.json.Invalid;
import meridian.protocol.operation.AccountId;
import meridian.protocol.port.Loop;

/// Brings what the bank's system says to the offers that it means. It belongs to the exchange's loop.
final class Verdicts {
    static final String UNKNOWN = "unknown_payment";
    static final String AMBIGUOUS = "ambiguous_payment";
    static final String MISSING_REF = "missing_ref";
    static final String UNAVAILABLE = "unavailable";

    /// A gateway that has just begun to listen gets the open offers within this time.
    private static final long WARMING_NANOS = 2_000_000_000;

    /// Any other gets an offer within this time of the gateway that has handed it out.
    private static final long COPY_NANOS = 2 * Post.HEAD_START.toNanos();

    private static final long RETRY_NANOS = 50_000_000;

    private final Gateway gateway;
    private final Loop loop;
    private final Desk desk;
    private final Supplier<Translator> translator;
    private final long warmNanos;

    Verdicts(Gateway gateway, Loop loop, Desk desk, Supplier<Translator> translator) {
        this.translator = translator;
        this.gateway = gateway;
        this.loop = loop;
        this.desk = desk;
        warmNanos = loop.nanoTime() + WARMING_NANOS;
    }

    /// Completes with where each one's payment stands.
    CompletableFuture<List<Pacs002.Entry>> take(List<SystemVerdict> verdicts, Duration timeout) {
        var answer = new CompletableFuture<List<Pacs002.Entry>>();
        long endNanos = loop.nanoTime() + Math.min(timeout.toNanos(), arrivalNanos());
        Pacs002.Entry[] statuses = verdicts.stream().map(this::take).toArray(Pacs002.Entry[]::new);
        awaitOffers(verdicts, statuses, endNanos, () -> answer.complete(List.of(statuses)));
        return answer;
    }

    /// How long an offer may still take to come here, if the bank's system has it from another gateway.
    long arrivalNanos() {
        return Math.max(COPY_NANOS, warmNanos - loop.nanoTime());
    }

    /// Only a verdict that has found no offer is tried again, since a later offer may have the same identifiers.
    private void awaitOffers(List<SystemVerdict> verdicts, Pacs002.Entry[] statuses, long endNanos, Runnable then) {
        int[] waiting = IntStream.range(0, statuses.length)
                .filter(i -> statuses[i].verdict().detail().equals(UNKNOWN))
                .filter(i -> CaseNames.mayMeanOneNotHandedOut(verdicts.get(i)))
                .toArray();
        if (waiting.length == 0 || endNanos - loop.nanoTime() <= RETRY_NANOS) {
            then.run();
            return;
        }
        loop.after(RETRY_NANOS, () -> {
            for (int i : waiting) statuses[i] = take(verdicts.get(i));
            awaitOffers(verdicts, statuses, endNanos, then);
        });
    }

    private Pacs002.Entry take(SystemVerdict verdict) {
        try {
            Collection<Case> named = desk.names().namedBy(verdict);
            List<Case> meant = meantAmong(named, verdict);
            boolean isSure = !meant.isEmpty() && !CaseNames.refIn(verdict).isEmpty();
            List<Fate> forgotten = isSure ? List.of() : forgottenFor(verdict, named);
            if (meant.size() + forgotten.size() > 1) return notTaken(verdict, AMBIGUOUS);
            if (!meant.isEmpty()) return judge(meant.getFirst(), verdict);
            if (!forgotten.isEmpty())
                return Delivery.Ended.of(forgotten.getFirst()).status();
            boolean hasStranger = !named.isEmpty() && banksOf(verdict).anyMatch(bank -> bank < 0);
            return notTaken(verdict, hasStranger ? Obstacle.UNKNOWN_BANK.label() : UNKNOWN);
        } catch (UnavailableException | Invalid _) {
            // The directory cannot be read just now.
            return notTaken(verdict, UNAVAILABLE);
        }
    }

    /// An offer that has ended counts as much as an open one, since a verdict can be late or repeated. Those that
    /// this gateway has not handed out count only if no other fits.
    private List<Case> meantAmong(Collection<Case> named, SystemVerdict verdict) {
        List<Case> fitting = named.stream()
                .filter(each -> each.fits(
                        verdict, gateway.genesis(), () -> translator.get().router()))
                .toList();
        List<Case> known = fitting.stream().filter(Case::isKnownToSystem).toList();
        return known.isEmpty() && CaseNames.mayMeanOneNotHandedOut(verdict) ? fitting : known;
    }

    /// The offers under its UETR that it may mean, and of which only the outcome is left.
    private List<Fate> forgottenFor(SystemVerdict verdict, Collection<Case> named) {
        String uetr = verdict.references().uetr();
        String ref = CaseNames.refIn(verdict);
        if (uetr.isEmpty()
                || !Kind.PAYMENT.mayBe(verdict.type())
                || !desk.credits().hasCaughtUp()) return List.of();
        return desk.credits().fatesOf(UUID.fromString(uetr)).stream()
                .filter(fate -> fate.isSealed()
                        && (ref.isEmpty() || ref.equals(fate.ref().toString())))
                .filter(fate ->
                        named.stream().noneMatch(each -> each.ticket.ref().equals(fate.ref())))
                .filter(fate ->
                        fate.amount() == 0 || verdict.particulars().mayHaveAmount(fate.amount(), gateway.genesis()))
                .filter(fate -> banksOf(verdict).allMatch(bank -> bank == fate.payer() || bank == gateway.bank()))
                .toList();
    }

    private IntStream banksOf(SystemVerdict verdict) {
        return verdict.agents().stream().mapToInt(agent -> translator.get().bankOf(agent));
    }

    private Pacs002.Entry judge(Case offer, SystemVerdict verdict) {
        AccountId account = null;
        boolean consents = verdict.accepts() && offer.code == null && offer.fate == null;
        // Any other name may be copied from an offer of which this gateway has no trace.
        if (consents && CaseNames.refIn(verdict).isEmpty()) return notTaken(verdict, MISSING_REF);
        if (consents && verdict.particulars().creditor().hasAccount()) {
            account = verdict.accountFor(offer.route, offer.account, gateway.bank(), translator.get());
            if (account == null && !verdict.repeatsAccountOf(offer.route))
                return notTaken(verdict, Obstacle.UNKNOWN_ACCOUNT.label());
        }
        desk.judged(offer, verdict.code(), account);
        return offer.status();
    }

    private static Pacs002.Entry notTaken(SystemVerdict verdict, String why) {
        return new Pacs002.Entry(
                null, "", "", verdict.references(), Verdict.pending(why), List.of(), verdict.ref(), 0, 0, "", "");
    }
}
