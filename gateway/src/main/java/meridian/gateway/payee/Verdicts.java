package meridian.gateway.payee;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import meridian.client.core.Gateway;
import meridian.client.post.Post;
import meridian.gateway.iso.Kind;
import meridian.gateway.iso.NotTaken;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.SystemVerdict;
import meridian.gateway.iso.Translator;
import meridian.gateway.store.Fate;
import meridian.protocol.port.Loop;

/// Finds the offers that the bank's system means, and waits for those that are yet to come. It belongs to the
/// exchange's loop.
public final class Verdicts {
    /// What the status of one transaction is about.
    sealed interface Meant {
        record Offer(Case offer) implements Meant {}

        /// An offer of which only the outcome is left.
        record Forgotten(Fate fate) implements Meant {}

        record Nothing(NotTaken why) implements Meant {}
    }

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

    public Verdicts(Gateway gateway, Loop loop, Desk desk, Supplier<Translator> translator) {
        this.translator = translator;
        this.gateway = gateway;
        this.loop = loop;
        this.desk = desk;
        warmNanos = loop.nanoTime() + WARMING_NANOS;
    }

    /// Completes with where each one's payment stands.
    public CompletableFuture<List<Pacs002.Entry>> take(List<SystemVerdict> verdicts, Duration timeout) {
        var answer = new CompletableFuture<List<Pacs002.Entry>>();
        long endNanos = loop.nanoTime() + Math.min(timeout.toNanos(), arrivalNanos());
        hear(new Hearing(this, desk, translator, gateway.bank(), verdicts), endNanos, answer);
        return answer;
    }

    /// How long an offer may still take to come here, if the bank's system has it from another gateway.
    public long arrivalNanos() {
        return Math.max(COPY_NANOS, warmNanos - loop.nanoTime());
    }

    private void hear(Hearing hearing, long endNanos, CompletableFuture<List<Pacs002.Entry>> answer) {
        if (hearing.proceed() && endNanos - loop.nanoTime() > RETRY_NANOS)
            loop.after(RETRY_NANOS, () -> hear(hearing, endNanos, answer));
        else answer.complete(hearing.answers());
    }

    Meant meantBy(SystemVerdict verdict) {
        Collection<Case> named = desk.names().namedBy(verdict);
        List<Case> meant = meantAmong(named, verdict);
        boolean isSure = !meant.isEmpty() && !CaseNames.refIn(verdict).isEmpty();
        List<Fate> forgotten = isSure ? List.of() : forgottenFor(verdict, named);
        if (meant.size() + forgotten.size() > 1) return new Meant.Nothing(NotTaken.AMBIGUOUS_PAYMENT);
        if (!meant.isEmpty()) return new Meant.Offer(meant.getFirst());
        if (!forgotten.isEmpty()) return new Meant.Forgotten(forgotten.getFirst());
        boolean hasStranger = !named.isEmpty() && banksOf(verdict).anyMatch(bank -> bank < 0);
        return new Meant.Nothing(hasStranger ? NotTaken.UNKNOWN_BANK : NotTaken.UNKNOWN_PAYMENT);
    }

    /// The offers of a group's message, whether or not they have been handed out yet.
    ///
    /// @param listed those that the report names one by one. If there are any, they show the payer
    List<Case> ofMessage(SystemVerdict group, Set<Case> listed) {
        List<Case> fitting = fitting(desk.names().namedBy(group), group);
        Set<Integer> payers = (listed.isEmpty() ? meantAmong(fitting, group) : listed)
                .stream().map(each -> each.ticket.payer()).collect(Collectors.toSet());
        return fitting.stream()
                .filter(each -> payers.contains(each.ticket.payer()))
                .toList();
    }

    private List<Case> fitting(Collection<Case> named, SystemVerdict verdict) {
        return named.stream()
                .filter(each -> each.fits(
                        verdict, gateway.genesis(), () -> translator.get().router()))
                .toList();
    }

    /// An offer that has ended counts as much as an open one, since a verdict can be late or repeated. Those that
    /// this gateway has not handed out count only if no other fits.
    private List<Case> meantAmong(Collection<Case> named, SystemVerdict verdict) {
        List<Case> fitting = fitting(named, verdict);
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
}
