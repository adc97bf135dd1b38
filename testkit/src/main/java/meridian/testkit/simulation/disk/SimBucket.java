package meridian.testkit.simulation.disk;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.SimProcess;
import org.jspecify.annotations.Nullable;

/// An object store that can be made to fail in every way that a real one might.
public final class SimBucket {
    private static final Duration ROUND_TRIP = Duration.ofMillis(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(15);

    public enum Fault {
        NONE,
        /// Each call takes up to seconds.
        SLOW,
        /// Each call waits for its timeout. A write may have happened all the same.
        SILENT,
        DOWN,
        FULL,
        /// It confirms writes that it drops or spoils.
        FORGETFUL,
        /// It keeps what it has, and answers reads with other bytes, or none.
        LYING
    }

    private final NavigableMap<String, byte[]> objects = new TreeMap<>();
    private final Dice dice;
    private Fault fault = Fault.NONE;
    private long reads;
    private long readBytes;

    public SimBucket(Dice dice) {
        this.dice = dice;
    }

    public void suffer(Fault now) {
        fault = now;
    }

    /// The objects themselves, for a test to inspect or to tamper with.
    public NavigableMap<String, byte[]> objects() {
        return objects;
    }

    public long reads() {
        return reads;
    }

    public long readBytes() {
        return readBytes;
    }

    /// Flips a bit in one of the objects whose name matches. Returns whether there was one.
    public boolean damage(Predicate<String> name) {
        List<String> names = objects.keySet().stream().filter(name).toList();
        if (names.isEmpty()) return false;
        objects.computeIfPresent(names.get(dice.nextInt(names.size())), (_, bytes) -> spoilt(bytes));
        return true;
    }

    /// A connection to it.
    ///
    /// @param process the one whose loop each call holds up, or null if calls take no time
    public ObjectStore clientOf(@Nullable SimProcess process) {
        return new Client(process);
    }

    private byte[] spoilt(byte[] bytes) {
        byte[] copy = bytes.clone();
        if (copy.length > 0) copy[dice.nextInt(copy.length)] ^= 1;
        return copy;
    }

    private final class Client implements ObjectStore {
        private final @Nullable SimProcess process;

        Client(@Nullable SimProcess process) {
            this.process = process;
        }

        @Override
        public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
            byte[] bytes;
            try (InputStream in = content.get()) {
                bytes = in.readAllBytes();
            } catch (IOException e) {
                throw new ObjectStoreException("cannot read what is to be stored", e);
            }
            if (bytes.length != size) throw new IllegalArgumentException(name + " is not of " + size + " bytes");
            if (fault == Fault.SILENT && dice.nextBoolean()) objects.put(name, bytes);
            call();
            if (fault == Fault.FULL) throw new ObjectStoreException("the bucket is full");
            if (fault != Fault.FORGETFUL) objects.put(name, bytes);
            else if (dice.nextBoolean()) objects.put(name, spoilt(bytes));
        }

        @Override
        public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
            call();
            reads++;
            byte[] whole = objects.get(name);
            if (whole == null) return null;
            int from = (int) Math.min(offset, whole.length);
            byte[] bytes = Arrays.copyOfRange(whole, from, (int) Math.min(offset + maxLength, whole.length));
            readBytes += bytes.length;
            if (fault != Fault.LYING) return bytes;
            return switch (dice.nextInt(3)) {
                case 0 -> null;
                case 1 -> Arrays.copyOf(bytes, bytes.length / 2);
                default -> spoilt(bytes);
            };
        }

        @Override
        public List<String> list(String folder) throws ObjectStoreException {
            call();
            return objects.keySet().stream()
                    .filter(name -> name.startsWith(folder + "/") && name.lastIndexOf('/') == folder.length())
                    .toList();
        }

        @Override
        public void delete(String name) throws ObjectStoreException {
            call();
            objects.remove(name);
        }

        private void call() throws ObjectStoreException {
            if (process != null && !process.isAlive()) throw new SimProcess.Death();
            long nanos = switch (fault) {
                case SLOW -> dice.nextLong(Duration.ofSeconds(3).toNanos());
                case SILENT -> TIMEOUT.toNanos();
                default -> ROUND_TRIP.toNanos();
            };
            if (process != null) process.machine().scheduler().block(nanos);
            if (fault == Fault.SILENT) throw new ObjectStoreException("the bucket did not answer in time");
            if (fault == Fault.DOWN) throw new ObjectStoreException("the bucket refused the connection");
        }
    }
}
