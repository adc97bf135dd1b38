package meridian.testkit.formats;

import static java.time.Duration.ofSeconds;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.chain.Batch;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.operation.Operations;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writable;
import meridian.testkit.adversary.Equivocator;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.Traffic;
import org.junit.jupiter.api.Test;

/// Writes what [EncodingsTest] compares with, once for each release: `scripts/make-encodings`. Candidates come from an
/// eventful simulation and from a [Grower]. One is kept if it shows a type, a constant or an absent field that none
/// before it has shown.
final class RecordEncodings {
    private static final int GROWN = 60;
    private static final int MOST_HEARD = 3000;
    private static final int MOST_BYTES = 16 << 10;

    private static final List<byte[]> PREAMBLES =
            List.of(HexFormat.of().parseHex("4d5244310000"), HexFormat.of().parseHex("4d5244310301"));

    private final Consortium consortium = Simulation.withSeed(1)
            .cores(4)
            .standbys(2)
            .watchers(1)
            .tuned(tuning -> tuning.with(tuning.follower().withSizes(1000, 1, 16 << 10)))
            .found();
    private final Roster roster = consortium.genesis().roster();
    private final Grower grower = new Grower(new Random(1));
    private final List<Object> heard = new ArrayList<>();
    private final Set<String> shown = new HashSet<>();
    private final Set<String> lines = new TreeSet<>();

    @Test
    void writeTheFile() throws IOException {
        Files.write(Path.of(System.getProperty("meridian.record")), record(), StandardOpenOption.CREATE_NEW);
    }

    private Set<String> record() {
        listen();
        List.of(roster, roster.committee(), roster.parameters()).forEach(grower::give);
        heard.stream().filter(Misbehaviour.class::isInstance).forEach(proof -> grower.give((Misbehaviour) proof));
        Map<String, Codec> codecs = Codec.all();
        codecs.forEach((name, codec) -> {
            for (int tag : codec.tags()) {
                if (!pin(name, codec, new byte[] {(byte) tag}))
                    throw new IllegalStateException("no sample of " + name + " " + tag);
            }
        });
        codecs.forEach((name, codec) -> {
            if (codec.tags().isEmpty()) pin(name, codec, new byte[0]);
        });
        for (String name : Product.names()) {
            lines.add("name " + name);
            if (!shown.contains(name) && name.matches("[A-Za-z.]+"))
                System.err.println("only its name is pinned: " + name);
        }
        return lines;
    }

    private boolean pin(String name, Codec codec, byte[] start) {
        var candidates = new ArrayList<>(PREAMBLES);
        for (Object value : heard) {
            try {
                candidates.add(codec.write().apply(value));
            } catch (RuntimeException _) {
                // It is of another family.
            }
        }
        candidates.removeIf(bytes -> bytes.length > MOST_BYTES
                || bytes.length < start.length
                || !Arrays.equals(bytes, 0, start.length, start, 0, start.length)
                || !isSample(codec, bytes));
        if (!name.equals(Codec.OPERATIONS))
            IntStream.range(0, GROWN)
                    .forEach(_ -> grower.grow(codec.read(), start).ifPresent(candidates::add));
        candidates.removeIf(bytes -> !isSample(codec, bytes));
        candidates.sort(Comparator.comparingInt(bytes -> bytes.length));
        boolean isPinned = false;
        for (byte[] bytes : candidates) {
            if (shown.addAll(featuresOf(codec.decode(bytes))) || (!isPinned && start.length > 0))
                lines.add("sample " + name + " " + HexFormat.of().formatHex(bytes));
            isPinned = true;
        }
        return isPinned;
    }

    private static boolean isSample(Codec codec, byte[] bytes) {
        try {
            return Arrays.equals(bytes, codec.write().apply(codec.decode(bytes)));
        } catch (RuntimeException _) {
            return false;
        }
    }

    private Set<String> featuresOf(Object value) {
        var features = new HashSet<>(Set.of(Product.nameOf(value.getClass())));
        Product.visit(value, part -> {
            Object held = part.value();
            String field = part.field().toString();
            if (held instanceof Enum<?> constant) {
                Class<?> type = constant.getDeclaringClass();
                lines.add("enum " + Product.nameOf(type) + " " + String.join(",", Product.constantsOf(type)));
            }
            if (held != null && held.getClass().getName().startsWith("meridian."))
                features.add(Product.nameOf(held.getClass()));
            boolean isChoice = held instanceof Enum<?>
                    || held instanceof Boolean
                    || part.field().getName().equals("version");
            features.add(field + "=" + (held == null || isChoice ? held : held.getClass()));
        });
        return features;
    }

    private void listen() {
        var counts = new LinkedHashMap<Class<?>, Integer>();
        consortium.network().tap((_, message) -> {
            if (counts.merge(message.getClass(), 1, Integer::sum) > MOST_HEARD) return;
            hear(message, counts);
            Product.visit(message, part -> {
                if (part.value() instanceof Writable value) hear(value, counts);
                if (part.value() instanceof Batch batch && batch.count() > 0)
                    Operations.unpack(0, batch.operations())
                            .forEach(operation -> heard.add(new Codec.Packed(List.of(operation))));
            });
        });
        consortium.startAll();
        new Traffic(consortium, Traffic.Mix.EVERYTHING).start(consortium.banks(), 60);
        consortium.runFor(ofSeconds(2));
        consortium.leader().corrupt(new Equivocator());
        consortium.awaitNextCommittee();
        var standby = consortium.nodes(Role.STANDBY).getFirst();
        standby.wipe();
        standby.start();
        consortium.bank(0).gateway().wipe();
        consortium.bank(0).gateway().start();
        consortium.await("its fresh key", standby::holdsKeyInForce);
        for (long height = 1; height <= consortium.chain().height(); height++) {
            for (Bytes bytes : consortium.chain().blockAt(height).header().acts()) {
                Act act = Act.fromBytes(bytes);
                heard.add(act);
                Product.visit(act, part -> {
                    if (part.value() instanceof Writable value) hear(value, counts);
                });
            }
        }
        for (Parameter parameter : Parameter.values())
            heard.add(new Change.SetParameter(parameter, roster.parameters().get(parameter)));
    }

    private void hear(Writable value, Map<Class<?>, Integer> counts) {
        if (Integer.bitCount(counts.merge(value.getClass(), 1, Integer::sum)) <= 2) heard.add(value);
    }
}
