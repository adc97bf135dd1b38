package meridian.testkit.scenario;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofNanos;
import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Location;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.RogueGateway;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimNode;
import meridian.testkit.simulation.Simulation;

/// Thirteen members in five sites that are 12 to 65 ms apart, with a small bank in each site, and two that send in
/// bulk.
final class NationalLoad {
    private static final int[][] ROUND_TRIP_MILLIS = {
        {0, 12, 25, 55, 65}, {12, 0, 30, 50, 64}, {25, 30, 0, 30, 40}, {55, 50, 30, 0, 25}, {65, 64, 40, 25, 0}
    };
    private static final int SITES = ROUND_TRIP_MILLIS.length;

    final Consortium consortium;
    final Bulk giant;
    final Bulk accomplice;
    private final Map<String, Integer> sites = new HashMap<>();

    /// @param siteByMember a letter for each member, in the order in which the genesis lists them
    NationalLoad(String siteByMember) {
        this(siteByMember, 100);
    }

    /// @param distancePercent stretches or shrinks every delay
    NationalLoad(String siteByMember, int distancePercent) {
        this(siteByMember, "", distancePercent, Simulation.withSeed(1));
    }

    NationalLoad(String siteByMember, String siteByStandby, Simulation settings) {
        this(siteByMember, siteByStandby, 100, settings);
    }

    private NationalLoad(String siteByMember, String siteByStandby, int distancePercent, Simulation settings) {
        for (int i = 0; i < siteByStandby.length(); i++) sites.put("standby-" + (i + 1), siteByStandby.charAt(i) - 'a');
        for (int i = 0; i < siteByMember.length(); i++) sites.put("core-" + (i + 1), siteByMember.charAt(i) - 'a');
        consortium = settings.cores(siteByMember.length())
                .standbys(siteByStandby.length())
                .banks(SITES + 2)
                .located(node -> new Location("site-" + siteOf(node)))
                .found();
        for (SimBank bank : consortium.banks())
            bank.gateways().forEach(gateway -> sites.put(gateway.name(), bank.index() % SITES));
        Arrays.stream(ROUND_TRIP_MILLIS)
                .flatMapToInt(Arrays::stream)
                .filter(millis -> millis > 0)
                .distinct()
                .forEach(millis -> consortium
                        .network()
                        .delay(
                                envelope -> roundTripMillis(envelope.from(), envelope.to()) == millis,
                                ofMillis(millis).multipliedBy(distancePercent).dividedBy(200)));
        consortium.startAll();
        consortium.awaitService();
        giant = new Bulk(consortium.banks().getLast());
        accomplice = new Bulk(consortium.banks().getLast());
    }

    List<SimBank> smallBanks() {
        return consortium.banks().subList(0, SITES);
    }

    int roundTripMillis(String from, String to) {
        return ROUND_TRIP_MILLIS[siteOf(from)][siteOf(to)];
    }

    /// The machines that send in bulk are in the first.
    int siteOf(String host) {
        return sites.getOrDefault(host, 0);
    }

    List<SimNode> membersAt(int site) {
        return consortium.members().stream()
                .filter(member -> siteOf(member.name()) == site)
                .toList();
    }

    void darken(int site) {
        consortium.network().isolate(membersAt(site));
    }

    /// A bank whose transfers are large, and cheap to decline.
    final class Bulk {
        private static final long BYTES_PER_SECOND = 8_000_000;

        private final RogueGateway gateway;
        private final NavigableMap<Long, Duration> sentAt = new TreeMap<>();
        private ChainHead head;
        private Duration longestWait = Duration.ZERO;

        private Bulk(SimBank bank) {
            gateway = consortium.turnRogue(bank);
            head = consortium.chain().headOf(gateway.bank());
        }

        int bank() {
            return gateway.bank();
        }

        long ordered() {
            return consortium.chain().headOf(bank()).sequence();
        }

        /// Of what [#keepSending] has sent, with what still waits.
        Duration longestWait() {
            return longestWait;
        }

        /// Sends the bytes of 200,000 transfers a second.
        void keepSending() {
            if (!sentAt.isEmpty())
                longestWait = Collections.max(List.of(
                        longestWait, consortium.now().minus(sentAt.firstEntry().getValue())));
            sentAt.headMap(ordered(), true).clear();
            int bytes = send();
            sentAt.put(head.sequence(), consortium.now());
            consortium.after(ofNanos(bytes * 1_000_000_000L / BYTES_PER_SECOND), this::keepSending);
        }

        void sendAtOnce(int bytes) {
            for (int sent = 0; sent < bytes; ) sent += send();
        }

        private int send() {
            var account = new AccountId(bank(), 1);
            var reference = Reference.of(new byte[Reference.MAX_BYTES]);
            var transfer = new Operation.Transfer(new UUID(0, 0), account, account, 1, 1, reference, false);
            Batch batch = gateway.sign(head, Collections.nCopies(500, transfer));
            gateway.submit(batch, consortium.members());
            head = requireNonNull(head.after(batch));
            return batch.sizeBytes();
        }
    }
}
