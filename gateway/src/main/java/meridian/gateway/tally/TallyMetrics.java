package meridian.gateway.tally;

import io.micrometer.core.instrument.Tags;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import meridian.gateway.iso.Verdict;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Roster;
import meridian.server.metrics.Metrics;

/// Shows one bank's [MessageTally] to Prometheus.
public final class TallyMetrics implements MessageTally.Display {
    private static final String NAME = "gateway.messages";

    /// Series with a counterparty that the banks of one process share, for what is paid and again for the rest.
    private static final int NAMED_IN_A_PROCESS = 5_000;

    private static final int MOST_NAMED_FOR_A_BANK = 1_000;

    private final Metrics metrics;
    private final Tags bank;
    private final Supplier<Roster> roster;

    private TallyMetrics(Metrics metrics, Tags bank, Supplier<Roster> roster) {
        this.metrics = metrics;
        this.bank = bank;
        this.roster = roster;
    }

    /// Makes the tally of one bank, in a process that serves so many.
    public static MessageTally newTally(Metrics metrics, Tags bank, int banks, Supplier<Roster> roster) {
        var tally = new MessageTally(
                Math.min(NAMED_IN_A_PROCESS / banks, MOST_NAMED_FOR_A_BANK),
                System::nanoTime,
                new TallyMetrics(metrics, bank, roster));
        metrics.gauge(
                "gateway.inbox.unpolled.seconds",
                "Since the bank's system last polled. NaN until it does, or is sent a payment",
                bank,
                tally.polls()::unpolledSeconds);
        return tally;
    }

    @Override
    public void show(MessageTally.Series series, LongSupplier count) {
        metrics.counter(NAME, "Payments by message, by how they ended here", tagsOf(series), count::getAsLong);
    }

    @Override
    public void hide(MessageTally.Series series) {
        metrics.forgetCounter(NAME, tagsOf(series));
    }

    private Tags tagsOf(MessageTally.Series series) {
        int other = series.counterparty();
        Verdict verdict = series.verdict();
        return bank.and("direction", Json.nameOf(series.direction()))
                .and(
                        "counterparty",
                        other == MessageTally.OTHER_BANKS ? "" : roster.get().nameOfBank(other))
                .and("status", verdict.status())
                .and("code", verdict.code())
                .and("reason", verdict.detail());
    }
}
