package meridian.gateway.store;

import static meridian.gateway.store.StoreWorkload.attempt;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.LongStream;
import meridian.client.store.GatewayName;
import meridian.client.table.TableChanges;
import meridian.client.view.FeedReader.Position;
import meridian.gateway.store.Spool.Item;
import meridian.gateway.store.Spool.Mark;
import meridian.gateway.store.Spool.Side;
import meridian.gateway.store.StoreOfAProcess.Clocks;
import meridian.gateway.store.UnreliableBucket.Answer;
import meridian.gateway.store.UnreliableBucket.Rule;
import meridian.gateway.store.UnreliableBucket.Verb;
import meridian.protocol.crypto.Hash;
import meridian.transport.process.DurableFiles;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/// Two gateways of a bank, with real stores at one path, share a bucket that is slow, refuses calls, lists what it
/// cannot read, and lies. They are restarted and wiped, take over from each other, and get new payment keys and wrong
/// clocks. Whatever a backup was said to have must come back, and no mark may hide a credit that is owed.
@Timeout(900)
class BackupSeedsTest {
    private static final int STEPS = 60;
    private static final Path VOLUME = Path.of("/data/B01");
    private static final Duration PATIENCE = Duration.ofMinutes(5);

    private final Path dir;
    private final Random random = new Random();
    private final UnreliableBucket bucket = new UnreliableBucket();
    private final List<String> story = new ArrayList<>();
    private final List<Site> sites = new ArrayList<>();
    private int paymentKey = 1;
    private int writer;
    private int height;
    private boolean hasWrongClock;

    /// One gateway, and the model of what it must have.
    private final class Site {
        final int number = sites.size();
        final Path data = dir.resolve("data-" + number);
        final Clocks clocks = new Clocks();

        /// Messages and the heights of parties.
        final Set<Object> onDisk = new HashSet<>();

        final Set<Object> backedUp = new HashSet<>();
        long acknowledged;
        StoreOfAProcess process = start();

        Site() throws IOException {}

        StoreOfAProcess start() throws IOException {
            var name = GatewayName.of("gateway-" + number, VOLUME, number != writer);
            var started = new StoreOfAProcess(data, name, bucket, Hash.ZERO, paymentKey, clocks);
            if (started.tables.reach() == 0) attempt(() -> started.tables.restore(0, PATIENCE));
            started.kept.restore().join();
            return started;
        }

        void restart(boolean isWiped) throws IOException {
            process.stop();
            process.store.salvaged().join();
            if (isWiped) {
                DurableFiles.deleteTree(data);
                onDisk.clear();
            }
            process = start();
        }

        void pay() {
            Item letter = Samples.letter(Side.FROM, ++height);
            process.rows().put(letter, Samples.LETTER);
            process.credits().keepGists(Map.of(offerAt(height), Samples.GIST));
            process.store.open().write(new Position(height + 1, 0).addTo(new TableChanges(), CreditRows.VIEW));
            onDisk.addAll(List.of(letter, height));
        }

        void acknowledge() {
            KeptRows rows = process.rows();
            for (Item taken : rows.items().stream().limit(1).toList()) {
                rows.end(taken, System.currentTimeMillis());
                for (Site site : sites) {
                    site.onDisk.remove(taken);
                    site.backedUp.remove(taken);
                }
            }
            acknowledged = height + 1L;
            rows.putMark(new Mark(acknowledged, 0, 0), rows.mark(), height);
        }

        void backUp() {
            if (process.kept.backUpNow(() -> true).join())
                onDisk.stream().filter(Item.class::isInstance).forEach(backedUp::add);
            process.kept.round().soon(() -> {}).join();
            if (attempt(process.tables::backUp))
                onDisk.stream().filter(Integer.class::isInstance).forEach(backedUp::add);
        }

        boolean keepUp() {
            boolean hasMessages =
                    process.kept.round().soon(process.kept::keepUp).join();
            return attempt(process.tables::takeInStrays) && hasMessages;
        }

        boolean has(Object row) {
            return row instanceof Integer paid
                    ? process.credits().gistOf(offerAt(paid)) != null
                    : process.rows().items().contains(row);
        }

        void checkMark() {
            KeptRows.NumberedMark mark = process.rows().mark();
            assertTrue(mark == null || mark.mark().height() <= acknowledged, "a mark hides credits that are owed");
        }
    }

    BackupSeedsTest(@TempDir Path dir) {
        this.dir = dir;
    }

    static LongStream seeds() {
        long first = Long.getLong("backups.firstSeed", 1);
        return LongStream.range(first, first + Long.getLong("backups.seeds", 4));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatWasBackedUpComesBack(long seed) throws IOException {
        random.setSeed(seed * 0x9E3779B97F4A7C15L);
        try {
            for (int i = 0; i < 2; i++) sites.add(new Site());
            for (int step = 1; step <= STEPS; step++) {
                Site site = sites.get(random.nextInt(2));
                act(site);
                site.checkMark();
                if (step % (STEPS / 3) == 0) healAndCheck();
            }
            for (Site site : sites) site.restart(true);
            healAndCheck();
        } catch (IOException | RuntimeException | AssertionError e) {
            throw new AssertionError("seed " + seed + ": " + e + " after " + story, e);
        } finally {
            sites.forEach(site -> site.process.stop());
        }
    }

    private void act(Site site) throws IOException {
        int choice = random.nextInt(20);
        story.add(site.number + ":" + choice);
        switch (choice) {
            case 0, 1, 2, 3, 4 -> {
                site.pay();
                site.backUp();
            }
            case 5, 6 -> {
                site.acknowledge();
                site.backUp();
            }
            case 7 -> site.restart(false);
            case 8, 9 -> site.restart(true);
            case 10 -> {
                // The disk is lost as the bucket fails, which is when the most is at stake.
                bucket.rule = anyFault();
                site.restart(true);
            }
            case 11 -> writer = 1 - writer;
            case 12 -> paymentKey++;
            case 13, 14 -> bucket.rule = anyFault();
            case 15 -> bucket.rule = Rule.HONEST;
            case 16 -> pass(Duration.ofMinutes(random.nextInt(180)));
            case 17 -> {
                if (random.nextInt(3) > 0) return;
                hasWrongClock = true;
                site.clocks.step(Duration.ofDays(random.nextBoolean() ? 40 : -40));
            }
            default -> site.keepUp();
        }
    }

    /// It strikes the same objects for as long as it lasts.
    private Rule anyFault() {
        int salt = random.nextInt();
        int oneIn = 1 + random.nextInt(3);
        Verb struck = random.nextBoolean() ? Verb.GET : Verb.values()[random.nextInt(Verb.values().length)];
        Answer answer = Answer.values()[random.nextInt(Answer.values().length)];
        Set<String> old = Set.copyOf(bucket.objects.keySet());
        boolean sparesNew = struck == Verb.GET && random.nextInt(4) > 0;
        story.add(struck + " " + answer);
        return (verb, name) -> {
            boolean isSpared = (sparesNew && !old.contains(name)) || Math.floorMod(name.hashCode() ^ salt, oneIn) != 0;
            if (verb != struck || isSpared) return Answer.TRUE;
            if (answer == Answer.TRUE) Thread.sleep(10);
            return answer;
        };
    }

    private void pass(Duration time) {
        sites.forEach(site -> site.clocks.pass(time));
    }

    /// By a wrong clock a gateway can take its silent twin for gone, and then has what that twin had.
    private void healAndCheck() {
        story.add("all is checked");
        bucket.rule = Rule.HONEST;
        // A removal that was cut short binds the other gateway for ten minutes after it has first seen it.
        sites.forEach(Site::backUp);
        pass(Duration.ofMinutes(61));
        for (Site site : sites) assertTrue(site.keepUp(), "it does not come back");
        for (Site site : sites) {
            site.checkMark();
            var owed = new HashSet<>(site.onDisk);
            owed.addAll(site.backedUp);
            owed.removeIf(row -> site.has(row)
                    || (hasWrongClock && sites.get(1 - site.number).has(row)));
            assertEquals(Set.of(), owed, "gateway " + site.number + " has lost these");
        }
    }

    private static GistKey offerAt(int height) {
        return GistKey.of(Samples.credit(1, height, height));
    }
}
