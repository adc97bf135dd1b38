package meridian.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import java.util.function.Supplier;
import meridian.protocol.roster.Address;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A new identity key or address that a command has offered to the ledger, and has yet to put in the node's files.
/// The command may not live to do that. So a node that stays cut off tries the other of the two by itself.
///
/// @param key the file of the new key, or null for a move
/// @param listen null for a new key
public record OfferedChange(@Nullable Path key, @Nullable Address listen) {
    static final OfferedChange NONE = new OfferedChange(null, null);

    private static final String KEY = "key ";

    /// Notes it beside a node's settings, before the act is offered. The node leaves it to the command until
    /// the result is closed, or the command has died.
    public Closeable note(Path settings) throws IOException {
        DurableFiles.replace(
                fileBeside(settings),
                (key != null ? KEY + key.toAbsolutePath() : String.valueOf(listen)).getBytes(UTF_8));
        var channel = FileChannel.open(fileBeside(settings), StandardOpenOption.WRITE);
        var _ = channel.lock();
        return channel;
    }

    static boolean isLeftBehind(Path settings) {
        try (var channel = FileChannel.open(fileBeside(settings))) {
            return channel.tryLock(0, Long.MAX_VALUE, true) != null;
        } catch (IOException _) {
            return false;
        }
    }

    public static void forget(Path settings) throws IOException {
        DurableFiles.delete(fileBeside(settings));
    }

    /// Empty also if it is of no use, as when the key's file has been put in place.
    public static Optional<OfferedChange> beside(Path settings) {
        try {
            String text = Files.readString(fileBeside(settings));
            if (!text.startsWith(KEY)) return Optional.of(new OfferedChange(null, Address.parse(text)));
            return Optional.of(Path.of(text.substring(KEY.length())))
                    .filter(Files::exists)
                    .map(file -> new OfferedChange(file, null));
        } catch (IOException | IllegalArgumentException | MalformedException _) {
            return Optional.empty();
        }
    }

    /// What shows that the members know only the other one.
    public CutOff watch(Supplier<Optional<JsonNode>> overview) {
        return key != null ? CutOff.ofKey(overview) : CutOff.ofAddress(overview);
    }

    private static Path fileBeside(Path settings) {
        return settings.resolveSibling("offered");
    }
}
