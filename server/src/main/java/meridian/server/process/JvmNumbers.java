package meridian.server.process;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.SymbolLookup;
import java.util.NoSuchElementException;
import java.util.stream.LongStream;

/// Changes 64-bit flags of the running JVM that its management interface only shows. It finds them in the tables that
/// HotSpot exports for debuggers and profilers, so it assumes no layout. Only a flag that the JVM reads anew at each
/// use may be changed.
final class JvmNumbers {
    private static final String FLAG = "JVMFlag";

    @SuppressWarnings("restricted")
    private final SymbolLookup jvm = SymbolLookup.libraryLookup(System.mapLibraryName("jvm"), Arena.global());

    @SuppressWarnings("restricted")
    private final MemorySegment memory = MemorySegment.NULL.reinterpret(Long.MAX_VALUE);

    /// Does nothing unless the flag has the expected value.
    ///
    /// @throws NoSuchElementException if this JVM has no such flag, or does not describe its flags
    void replace(String name, long expected, long value) {
        long address = longAt(entryOf(name) + field("_addr", "Offset"));
        if (longAt(address) == expected) memory.set(JAVA_LONG, address, value);
    }

    private long entryOf(String name) {
        long first = longAt(field("flags", "Address"));
        long entryBytes = longAt(rowsAboutFlags("Type").findFirst().orElseThrow() + exported("TypeEntrySizeOffset"));
        long nameOffset = field("_name", "Offset");
        // The last entry only marks the end.
        return LongStream.range(0, longAt(field("numFlags", "Address")) - 1)
                .map(index -> first + index * entryBytes)
                .filter(entry -> textAt(entry + nameOffset).equals(name))
                .findFirst()
                .orElseThrow(() -> new NoSuchElementException("this JVM has no flag " + name));
    }

    private long field(String name, String column) {
        long nameOffset = exported("StructEntryFieldNameOffset");
        long row = rowsAboutFlags("Struct")
                .filter(each -> textAt(each + nameOffset).equals(name))
                .findFirst()
                .orElseThrow();
        return longAt(row + exported("StructEntry" + column + "Offset"));
    }

    private LongStream rowsAboutFlags(String table) {
        long rowBytes = exported(table + "EntryArrayStride");
        long typeOffset = exported(table + "EntryTypeNameOffset");
        return LongStream.iterate(exported(table + "s"), row -> longAt(row + typeOffset) != 0, row -> row + rowBytes)
                .filter(row -> textAt(row + typeOffset).equals(FLAG));
    }

    private long exported(String name) {
        return longAt(jvm.findOrThrow("gHotSpotVM" + name).address());
    }

    private String textAt(long pointer) {
        return memory.getString(longAt(pointer));
    }

    private long longAt(long address) {
        return memory.get(JAVA_LONG, address);
    }
}
