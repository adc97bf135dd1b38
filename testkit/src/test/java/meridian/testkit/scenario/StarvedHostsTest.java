package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static java.util.Objects.requireNonNull;
import static meridian.testkit.ExpectedFailure.promise;
import static meridian.testkit.simulation.OfferTraffic.PAYEE;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Verdict;
import meridian.testkit.KnownBug;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Host;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;
import org.junit.jupiter.api.Test;

/// What a shortage of cores does. The costs are chosen to show each effect, and are not measurements.
class StarvedHostsTest {
    @Test
    @KnownBug("service took")
    void serviceResumesWithinTenSecondsOfABlackout() {
        assertTrue(resumption(ofMillis(10)).compareTo(Plots.PROMISED) <= 0);

        Duration took = resumption(ofMillis(50));
        promise(() -> assertTrue(took.compareTo(Plots.PROMISED) <= 0, "service took " + took));
    }

    @Test
    @KnownBug("AB05")
    void anOfferDoesNotRunOutBesideAnotherBanksBulk() {
        assertEquals(Verdict.PAID, offerToAStarvedPayeeAfter(0));

        assertEquals(Verdict.PAID, offerToAStarvedPayeeAfter(300));
        Verdict verdict = offerToAStarvedPayeeAfter(1000);
        promise(() -> assertEquals("", verdict.code()));
    }

    @Test
    @KnownBug("its audit lags")
    void aWatchersAuditKeepsUp() {
        assertTrue(auditLagMillis(ofMillis(1)) < 2000);

        long lag = auditLagMillis(ofMillis(200));
        promise(() -> assertTrue(lag < 2000, "its audit lags by " + lag + " ms"));
    }

    private static Duration resumption(Duration taskCost) {
        Consortium consortium = busy(0);
        consortium.hosts().forEach(Host::cutPower);
        Duration back = consortium.now();
        for (Host host : consortium.hosts()) {
            host.start();
            host.starve(taskCost);
        }
        consortium.after(Plots.PROMISED, () -> consortium.hosts().forEach(Host::restoreSpeed));
        consortium.within(Plots.PROMISED.multipliedBy(2)).awaitService();
        return consortium.now().minus(back);
    }

    private static Verdict offerToAStarvedPayeeAfter(int bulk) {
        var banks = new Correspondents();
        acceptAll(banks, 0);
        var _ = banks.paid(1);
        banks.payee.starve(ofMillis(25));
        for (int i = 0; i < bulk; i++) {
            Offer offer = Correspondents.offerOf(2 + i);
            banks.systems.send(
                    banks.payer, offer, banks.systems.pacs008(offer, PAYEE, 1), Correspondents.LONG, _ -> {});
        }
        banks.consortium.runFor(ofSeconds(1));
        var quiet = banks.consortium.bank(2);
        var own = new Offer(quiet.index(), quiet.newId());
        return banks.send(quiet.gateway(), own, banks.systems.pacs008(own, PAYEE, 1));
    }

    private static void acceptAll(Correspondents banks, long ack) {
        banks.systems.poll(banks.payee, ack, ofSeconds(1), page -> {
            for (Delivery each : page.messages()) {
                if (each instanceof Delivery.Offered shown) banks.systems.judge(banks.payee, shown.ticket(), "");
            }
            acceptAll(banks, page.ack());
        });
    }

    /// The worst in ten seconds.
    private static long auditLagMillis(Duration blockCost) {
        Consortium consortium = busy(1);
        SimNode watcher = consortium.node("watcher-1");
        long worst = 0;
        long charged = watcher.height();
        for (int step = 0; step < 100; step++) {
            consortium.runFor(ofMillis(100));
            if (watcher.height() > charged)
                watcher.holdUp("execution", blockCost.multipliedBy(watcher.height() - charged));
            charged = watcher.height();
            var checked =
                    requireNonNull(watcher.replica().accountability().report().checked());
            worst = Math.max(
                    worst, consortium.chain().commitAt(consortium.height()).timeMillis() - checked.timeMillis());
        }
        return worst;
    }

    private static Consortium busy(int watchers) {
        Consortium consortium = Simulation.withSeed(1)
                .cores(4)
                .standbys(2)
                .watchers(watchers)
                .banks(2)
                .start();
        consortium.startTraffic(5);
        consortium.runFor(ofSeconds(2));
        return consortium;
    }
}
