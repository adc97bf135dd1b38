package meridian.server.http;

import java.lang.System.Logger.Level;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import meridian.server.process.Reload;
import meridian.transport.process.StartupException;

/// The tokens that some files hold just now. A file that is gone or unusable admits nobody, and leaves the others
/// alone.
/// For one thread at a time.
public final class TokenFiles {
    private static final System.Logger LOG = System.getLogger(TokenFiles.class.getName());

    private final Function<Path, Token> reader;
    private final Map<Path, Reload> reloads = new LinkedHashMap<>();
    private final Map<Token, Path> files = new HashMap<>();
    private final Map<Path, Token> tokens = new HashMap<>();

    /// Refuses with a [StartupException] unless every file holds a token of its own.
    public TokenFiles(List<Path> first) {
        this(first, Token::read);
    }

    /// The same for files that have more than a secret.
    public TokenFiles(List<Path> first, Function<Path, Token> reader) {
        this.reader = reader;
        for (Path file : first) add(file, reader.apply(file));
    }

    private void add(Path file, Token token) {
        if (files.putIfAbsent(token, file) != null)
            throw new StartupException("shared_token", file + " holds a token that is listed already");
        tokens.put(file, token);
    }

    /// Reads those of these files that have changed, forgets all others, and says whether a token has come or gone.
    public boolean follow(List<Path> wanted) {
        var before = Map.copyOf(tokens);
        var listed = Set.copyOf(wanted);
        reloads.keySet().retainAll(listed);
        tokens.keySet().retainAll(listed);
        files.values().retainAll(listed);
        for (Path file : wanted) {
            reloads.computeIfAbsent(file, _ -> new Reload()).ifChanged(List.of(file), () -> {
                files.remove(tokens.remove(file));
                add(file, reader.apply(file));
            });
        }
        if (before.equals(tokens)) return false;
        before.forEach((file, token) -> {
            if (!token.equals(tokens.get(file))) LOG.log(Level.INFO, "revoked the token that was in " + file);
        });
        tokens.forEach((file, token) -> {
            if (!token.equals(before.get(file))) LOG.log(Level.INFO, "took up the token in " + file);
        });
        return true;
    }

    /// Each token that is in force, with what `holder` makes of its file.
    public <T> Map<Token, T> holders(Function<Path, T> holder) {
        var holders = new HashMap<Token, T>();
        files.forEach((token, file) -> holders.put(token, holder.apply(file)));
        return Map.copyOf(holders);
    }

    /// The files that admit nobody, and why.
    public Map<Path, StartupException> refusals() {
        var refusals = new LinkedHashMap<Path, StartupException>();
        reloads.forEach((file, reload) -> {
            StartupException refusal = reload.refusal();
            if (refusal != null) refusals.put(file, refusal);
        });
        return refusals;
    }
}
