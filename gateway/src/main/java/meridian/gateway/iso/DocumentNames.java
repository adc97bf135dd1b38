package meridian.gateway.iso;

import com.ctc.wstx.util.SymbolTable;
import java.util.HashMap;
import java.util.Map;

/// The names that the parser meets in one document. Woodstox's own table keeps those of one hash in a list, and a
/// sender can give all names one hash, whatever the table's seed.
final class DocumentNames extends SymbolTable {
    private final Map<String, String> others = new HashMap<>();

    DocumentNames() {
        super(false, 4);
    }

    /// With this seed, what the parser works out as it reads a name.
    static int hashOf(String name) {
        return finalizeHash(name.hashCode());
    }

    @Override
    public int getHashSeed() {
        return 0;
    }

    @Override
    public String findSymbol(char[] text, int start, int length, int hash) {
        ElementName usual = ElementName.usual(text, start, length, hash);
        return usual != null ? usual.written : others.computeIfAbsent(new String(text, start, length), name -> name);
    }

    @Override
    public String findSymbol(String name) {
        return findSymbol(name.toCharArray(), 0, name.length(), hashOf(name));
    }
}
