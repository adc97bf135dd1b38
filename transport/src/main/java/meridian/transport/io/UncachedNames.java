package meridian.transport.io;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.netty.resolver.HostsFileEntriesProvider;
import java.io.File;
import java.lang.System.Logger.Level;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.net.spi.InetAddressResolverProvider;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.ServiceLoader;
import java.util.stream.Stream;

/// Asks the source that the JVM would ask for a name, past the JVM's cache. That keeps an answer for 30 s, and its
/// setting is read at a program's first look-up, so a library can neither rely on it nor change it.
final class UncachedNames {
    private static final System.Logger LOG = System.getLogger(UncachedNames.class.getName());

    /// A program that has a resolver of its own is asked through the JVM.
    private static final boolean ASKS_LINUX = "Linux".equals(System.getProperty("os.name"))
            && ADDRESS.byteSize() == Long.BYTES
            && ServiceLoader.load(InetAddressResolverProvider.class).stream()
                    .findAny()
                    .isEmpty();

    private UncachedNames() {}

    /// Empty if the name is unknown, or only the JVM can tell.
    static List<InetAddress> lookUp(String host) {
        String hostsFile = System.getProperty("jdk.net.hosts.file");
        try {
            if (hostsFile != null) return inFile(new File(hostsFile), host.toLowerCase(Locale.ROOT));
            return ASKS_LINUX ? Linux.lookUp(host) : List.of();
        } catch (Throwable e) {
            LOG.log(Level.DEBUG, "cannot look up " + host + " past the JVM's cache", e);
            return List.of();
        }
    }

    private static List<InetAddress> inFile(File file, String host) {
        HostsFileEntriesProvider entries = HostsFileEntriesProvider.parser().parseSilently(file);
        return Stream.of(entries.ipv4Entries(), entries.ipv6Entries())
                .flatMap(byName -> byName.getOrDefault(host, List.of()).stream())
                .toList();
    }

    /// The offsets are those of `addrinfo`, `sockaddr_in` and `sockaddr_in6` on 64 bits.
    @SuppressWarnings("restricted")
    private static final class Linux {
        private static final int ENTRY_BYTES = 48;
        private static final int FAMILY_AT = 4;
        private static final int SOCKET_TYPE_AT = 8;
        private static final int ADDRESS_LENGTH_AT = 16;
        private static final int ADDRESS_AT = 24;
        private static final int NEXT_AT = 40;
        private static final int IPV4_AT = 4;
        private static final int IPV6_AT = 8;
        private static final int SCOPE_AT = 24;
        private static final int AF_INET = 2;
        private static final int SOCK_STREAM = 1;
        private static final MethodHandle GET =
                function("getaddrinfo", FunctionDescriptor.of(JAVA_INT, ADDRESS, ADDRESS, ADDRESS, ADDRESS));
        private static final MethodHandle FREE = function("freeaddrinfo", FunctionDescriptor.ofVoid(ADDRESS));

        private static MethodHandle function(String name, FunctionDescriptor type) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type);
        }

        static List<InetAddress> lookUp(String host) throws Throwable {
            try (Arena arena = Arena.ofConfined()) {
                MemorySegment hints = arena.allocate(ENTRY_BYTES, Long.BYTES);
                hints.set(JAVA_INT, SOCKET_TYPE_AT, SOCK_STREAM);
                MemorySegment result = arena.allocate(ADDRESS);
                int status = (int) GET.invokeExact(arena.allocateFrom(host), MemorySegment.NULL, hints, result);
                if (status != 0) return List.of();
                MemorySegment first = result.get(ADDRESS, 0);
                try {
                    return all(host, first);
                } finally {
                    FREE.invokeExact(first);
                }
            }
        }

        private static List<InetAddress> all(String host, MemorySegment first) throws UnknownHostException {
            var found = new ArrayList<InetAddress>();
            for (MemorySegment next = first; next.address() != 0; ) {
                MemorySegment entry = next.reinterpret(ENTRY_BYTES);
                MemorySegment socket =
                        entry.get(ADDRESS, ADDRESS_AT).reinterpret(entry.get(JAVA_INT, ADDRESS_LENGTH_AT));
                found.add(entry.get(JAVA_INT, FAMILY_AT) == AF_INET ? ipv4(host, socket) : ipv6(host, socket));
                next = entry.get(ADDRESS, NEXT_AT);
            }
            return List.copyOf(found);
        }

        private static InetAddress ipv4(String host, MemorySegment socket) throws UnknownHostException {
            return InetAddress.getByAddress(host, socket.asSlice(IPV4_AT, 4).toArray(JAVA_BYTE));
        }

        private static InetAddress ipv6(String host, MemorySegment socket) throws UnknownHostException {
            byte[] bytes = socket.asSlice(IPV6_AT, 16).toArray(JAVA_BYTE);
            int scope = socket.get(JAVA_INT, SCOPE_AT);
            return scope == 0 ? InetAddress.getByAddress(host, bytes) : Inet6Address.getByAddress(host, bytes, scope);
        }
    }
}
