package meridian.transport.device;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.util.Objects.requireNonNull;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/// One vendor's PKCS#11 library, which all its keys in a process share. The JDK's own provider has no Ed25519.
///
/// On a 64-bit Unix every argument and field that is used here is eight bytes wide, so all are passed as `long`.
@SuppressWarnings("restricted")
final class Cryptoki {
    /// Each with its place in the library's list of functions, and its number of arguments.
    enum Function {
        C_Initialize(0, 1),
        C_Finalize(1, 1),
        C_GetSlotList(4, 3),
        C_GetTokenInfo(6, 2),
        C_OpenSession(12, 5),
        C_CloseSession(13, 1),
        C_Login(18, 4),
        C_GetAttributeValue(24, 4),
        C_FindObjectsInit(26, 3),
        C_FindObjects(27, 4),
        C_FindObjectsFinal(28, 1),
        C_SignInit(42, 3),
        C_Sign(43, 5),
        C_GenerateKeyPair(59, 8);

        private final int place;
        private final int arguments;

        Function(int place, int arguments) {
            this.place = place;
            this.arguments = arguments;
        }
    }

    interface Use<T> {
        /// `life` counts the library's starts. A handle from another life may name anything.
        T run(long life) throws DeviceException;
    }

    private static final long CKF_OS_LOCKING_OK = 2;
    private static final long CKR_CRYPTOKI_ALREADY_INITIALIZED = 0x191;
    private static final long RESTART_AFTER_NANOS = 2_000_000_000L;

    /// By the address of its list of functions, since several paths may lead to one library.
    private static final Map<Long, Cryptoki> LOADED = new ConcurrentHashMap<>();

    private final Map<Function, MethodHandle> functions = new EnumMap<>(Function.class);
    private final ReadWriteLock lock = new ReentrantReadWriteLock();
    private volatile long workedNanos = System.nanoTime();
    private long life;
    private boolean isStarted;
    private boolean isOurs;

    private Cryptoki(long listAddress) {
        // The list begins with a version, which is padded to the width of a pointer.
        var list = MemorySegment.ofAddress(listAddress + Long.BYTES)
                .reinterpret((Function.C_GenerateKeyPair.place + 1L) * Long.BYTES);
        for (Function each : Function.values())
            functions.put(each, bind(list.getAtIndex(ADDRESS, each.place), each.arguments));
    }

    static Cryptoki load(Path library) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment entry = SymbolLookup.libraryLookup(library, Arena.global())
                    .find("C_GetFunctionList")
                    .orElseThrow(() -> new DeviceException(library + " is no PKCS#11 library"));
            MemorySegment list = arena.allocate(JAVA_LONG);
            long code = invoke(bind(entry, 1), list.address());
            if (code != 0) throw new DeviceException("C_GetFunctionList", code);
            return LOADED.computeIfAbsent(list.get(JAVA_LONG, 0), Cryptoki::new);
        } catch (IllegalArgumentException _) {
            throw new DeviceException("cannot load " + library);
        }
    }

    /// Every call is made from within this.
    <T> T use(Use<T> use) throws DeviceException {
        lock.readLock().lock();
        try {
            T result = use.run(start());
            workedNanos = System.nanoTime();
            return result;
        } finally {
            lock.readLock().unlock();
        }
    }

    /// Many a library finds a device that has come back only when it starts. That ends every session, so it is not
    /// done while any key works, or if the host program started the library for keys of its own.
    void stopIfNothingWorks() {
        if (System.nanoTime() - workedNanos < RESTART_AFTER_NANOS
                || !lock.writeLock().tryLock()) return;
        try {
            workedNanos = System.nanoTime();
            stop();
        } finally {
            lock.writeLock().unlock();
        }
    }

    private synchronized long start() throws DeviceException {
        if (isStarted) return life;
        try (var arena = Arena.ofConfined()) {
            long options = arena.allocateFrom(JAVA_LONG, 0, 0, 0, 0, CKF_OS_LOCKING_OK, 0)
                    .address();
            long code = attempt(Function.C_Initialize, options);
            if (code != 0 && code != CKR_CRYPTOKI_ALREADY_INITIALIZED) throw new DeviceException("C_Initialize", code);
            isOurs |= code == 0;
            isStarted = true;
            return ++life;
        }
    }

    private synchronized void stop() {
        if (isStarted && isOurs) attempt(Function.C_Finalize, 0);
        isStarted &= !isOurs;
    }

    void call(Function function, long... arguments) throws DeviceException {
        long code = attempt(function, arguments);
        if (code != 0) throw new DeviceException(function.name(), code);
    }

    /// Returns the library's code, which is 0 for success.
    long attempt(Function function, long... arguments) {
        return invoke(requireNonNull(functions.get(function)), arguments);
    }

    private static MethodHandle bind(MemorySegment function, int arguments) {
        MemoryLayout[] layouts = Collections.nCopies(arguments, JAVA_LONG).toArray(MemoryLayout[]::new);
        return Linker.nativeLinker()
                .downcallHandle(function, FunctionDescriptor.of(JAVA_LONG, layouts))
                .asSpreader(long[].class, arguments);
    }

    private static long invoke(MethodHandle function, long... arguments) {
        try {
            return (long) function.invokeExact(arguments);
        } catch (Throwable e) {
            throw new IllegalStateException("a call to a PKCS#11 library could not be made", e);
        }
    }
}
