package meridian.gateway.iso;

import com.ctc.wstx.util.SymbolTable;
import java.util.HashMap;
import java.util.Map;

/// The names that the parser meets in one document. Woodstox's own table keeps those of one hash in a list, and a
/// sender
/// can give all names one hash, whatever the table's seed.
final class DocumentNames extends SymbolTable {
    private final SymbolTable usual;
    private final Map<String, String> others = new HashMap<>();

    /// @param usual is only read
    DocumentNames(SymbolTable usual) {
        super(false, 4);
        this.usual = usual;
    }

    @Override
    public int getHashSeed() {
        return usual.getHashSeed();
    }

    @Override
    public String findSymbol(char[] text, int start, int length, int hash) {
        String known = usual.findSymbolIfExists(text, start, length, hash);
        return known != null ? known : others.computeIfAbsent(new String(text, start, length), name -> name);
    }

    @Override
    public String findSymbol(String name) {
        return findSymbol(name.toCharArray(), 0, name.length(), calcHash(name, getHashSeed()));
    }
}
