package meridian.gateway.followup;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import meridian.client.Reasons;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.gateway.courier.Courier;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Return;
import meridian.gateway.iso.SaltKeys;
import meridian.gateway.iso.Settlement;
import meridian.gateway.iso.StatusRequest;
import meridian.gateway.iso.Translator;
import meridian.gateway.payer.Allowance;
import meridian.gateway.payer.BankPayer;
import meridian.gateway.store.CreditIndex;
import meridian.protocol.port.Loop;

/// A bank's messages about earlier payments: its returns, and its requests for a status. Any thread may call it.
public final class Followups {
    private final Gateway gateway;
    private final Loop hub;
    private final SaltKeys keys;
    private final Research research;
    private final ReturnsCall.Means means;

    public Followups(
            Gateway gateway,
            Loop hub,
            BankPayer.Means shared,
            CreditIndex credits,
            OpenOffers offers,
            BankPayer payer,
            Courier courier) {
        this.gateway = gateway;
        this.hub = hub;
        keys = shared.keys();
        var finder = new FactFinder(gateway, hub, credits, offers, courier);
        research = new Research(hub, finder);
        means = new ReturnsCall.Means(
                gateway, hub, research, finder, payer, courier, keys, shared.finals(), shared.log());
    }

    /// Pays returns, unasked. Each rests on a credit in the bank's proven feed, and is told of once it is paid.
    public CompletableFuture<List<Settlement>> giveBack(
            Translator translator,
            List<Return> returns,
            List<byte[]> cuttings,
            Allowance allowance,
            BankPayer.Caller caller) {
        var call = new ReturnsCall(means, translator, returns, cuttings, caller);
        return allowance
                .tryHold(cuttings)
                .map(call::begin)
                .orElseGet(() -> completedFuture(returns.stream()
                        .map(each -> Settlement.uncertified(each.idSoFar(), Status.REFUSED, Reasons.OVERLOADED))
                        .toList()));
    }

    /// Answers one transaction of a pacs.028. It fails as a [Gateway]'s read does.
    ///
    /// @throws Invalid if the request names nothing
    public CompletableFuture<Pacs002.Entry> statusOf(
            StatusRequest request, Translator translator, Duration timeout, Executor executor) {
        if (!request.isAboutMoney()) return completedFuture(request.pending(null, Statuses.NOT_A_PAYMENT));
        Original subject = request.subject(gateway.genesis().roster());
        return run(originals -> new Statuses(request, originals, translator, keys).of(subject), executor, timeout);
    }

    /// For those of these keys that a payment of an earlier release has, the id of the last, at the newest height. It
    /// fails likewise.
    public CompletableFuture<Map<UUID, UUID>> earlierPayments(List<UUID> keys, Duration timeout) {
        return run(originals -> originals.earlierPayments(keys), hub::post, timeout);
    }

    private <T> CompletableFuture<T> run(Function<Originals, T> rule, Executor executor, Duration timeout) {
        var result = new CompletableFuture<T>();
        research.run(new Research.Task<T>(
                new FactSheet(),
                sheet -> rule.apply(new Originals(sheet, gateway.bank(), gateway.genesis(), gateway.agents())),
                executor,
                () -> timeout,
                (value, failure) -> {
                    if (value != null) result.complete(value);
                    else result.completeExceptionally(requireNonNull(failure));
                }));
        return result;
    }
}
