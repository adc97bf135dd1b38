package meridian.server.http;

import static java.util.Objects.requireNonNull;

import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/// Connections by the address that they come from, each address's in order of arrival. Not thread-safe.
final class BySource<T> {
    /// One IPv6 host can use every address that begins with the same eight bytes.
    private static final int PREFIX_BYTES = 8;

    private final class Source {
        final String name;
        final long number = sourcesSeen++;
        final SequencedSet<T> members = new LinkedHashSet<>();

        Source(String name) {
            this.name = name;
        }
    }

    private final Map<String, Source> byName = new HashMap<>();
    private final Map<T, Source> byMember = new HashMap<>();
    private final TreeSet<Source> largestFirst =
            new TreeSet<>(Comparator.<Source>comparingInt(source -> -source.members.size())
                    .thenComparingLong(source -> source.number));
    private long sourcesSeen;

    int size() {
        return byMember.size();
    }

    void add(T member, @Nullable SocketAddress from) {
        Source source = byName.computeIfAbsent(nameOf(from), Source::new);
        largestFirst.remove(source);
        source.members.add(member);
        largestFirst.add(source);
        byMember.put(member, source);
    }

    boolean remove(T member) {
        Source source = byMember.remove(member);
        if (source == null) return false;
        largestFirst.remove(source);
        source.members.remove(member);
        if (source.members.isEmpty()) byName.remove(source.name);
        else largestFirst.add(source);
        return true;
    }

    T removeOldestOfLargestSource() {
        T oldest = largestFirst.first().members.getFirst();
        remove(oldest);
        return oldest;
    }

    private static String nameOf(@Nullable SocketAddress from) {
        if (!(from instanceof InetSocketAddress address)) return "";
        byte[] bytes = requireNonNull(address.getAddress()).getAddress();
        return HexFormat.of().formatHex(Arrays.copyOf(bytes, Math.min(bytes.length, PREFIX_BYTES)));
    }
}
