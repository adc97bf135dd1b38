package meridian.server.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.InvalidPathException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.function.BiFunction;
import java.util.function.Function;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.RosterFile;
import meridian.protocol.wire.MalformedException;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/// A process's settings, in JSON. Relative paths in it start from the file's own folder.
public record SettingsFile(Path location) {
    private static final long MAX_BYTES = 16 << 20;

    /// Parses the file, which must have this `format` field.
    public <T> T read(String format, BiFunction<JsonNode, SettingsFile, T> parser) {
        return read(format, format, parser);
    }

    /// The same, where the parser also reads an earlier format.
    public <T> T read(String format, String earlier, BiFunction<JsonNode, SettingsFile, T> parser) {
        return parse(location, "bad_settings", bytes -> {
            JsonNode json = Json.parse(bytes);
            if (!json.path("format").stringValue("").equals(earlier)) Json.requireFormat(json, format);
            return parser.apply(json, this);
        });
    }

    public Path path(JsonNode json, String field) {
        String text = Json.text(json, field);
        // A stray space would name a new, empty data folder.
        MalformedException.require(
                !text.isEmpty() && text.equals(text.strip()), "'" + field + "' is empty, or has a space at one end");
        try {
            return location.toAbsolutePath().resolveSibling(text);
        } catch (InvalidPathException _) {
            throw new MalformedException("'" + field + "' is not a path");
        }
    }

    public @Nullable Path optionalPath(JsonNode json, String field) {
        return json.has(field) ? path(json, field) : null;
    }

    public static Genesis readGenesis(Path file) {
        return parse(file, "bad_genesis", Genesis::fromJson);
    }

    /// The roster to start from: the file beside the genesis if there is one, and otherwise the founding one.
    public static RosterFile readRosterBeside(Path genesisFile, Genesis genesis) {
        Path file = genesisFile.resolveSibling(RosterFile.NAME);
        if (!Files.exists(file)) return RosterFile.founding(genesis);
        return parse(file, EpochChain.MAX_FILE_BYTES, "bad_roster_file", bytes -> RosterFile.fromJson(bytes, genesis));
    }

    /// Reads a small file that settings name. Any failure becomes a [StartupException] with this code.
    public static <T> T parse(Path file, String code, Function<byte[], T> parser) {
        return parse(file, MAX_BYTES, code, parser);
    }

    private static <T> T parse(Path file, long maxBytes, String code, Function<byte[], T> parser) {
        try {
            if (Files.size(file) > maxBytes) throw new StartupException(code, file + " is too large");
            return parser.apply(Files.readAllBytes(file));
        } catch (NoSuchFileException _) {
            throw new StartupException(code, file + " does not exist");
        } catch (IOException e) {
            throw new StartupException(code, "cannot read " + file + ": " + e.getMessage());
        } catch (MalformedException e) {
            throw new StartupException(code, file + ": " + e.getMessage());
        }
    }
}
