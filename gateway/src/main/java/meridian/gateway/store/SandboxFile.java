package meridian.gateway.store;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import meridian.protocol.json.Json;
import meridian.server.process.SettingsFile;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.StartupException;

/// The setting that makes a folder a sandbox: it lists the settings files of the nodes that run beside its gateways. It
/// is a file of its own, so that a program which embeds a gateway has it too, and release 5.0.0 passes over it.
public final class SandboxFile {
    public static final String NAME = "sandbox.json";

    private static final String FORMAT = "meridian-sandbox/1";
    private static final int MOST_NODES = 10_000;

    /// The key's own, `banks`, the cluster's, and one that holds the folders of several banks.
    private static final int FOLDERS_ABOVE_A_KEY = 4;

    private SandboxFile() {}

    /// Lists these settings files, whose paths start from that folder.
    public static void write(Path folder, List<Path> nodes) throws IOException {
        var json = Json.object().put("format", FORMAT);
        nodes.stream().map(Path::toString).forEach(json.putArray("nodes")::add);
        byte[] content = Json.toBytes(json);
        Path file = folder.resolve(NAME);
        if (!Files.exists(file) || !Arrays.equals(content, Files.readAllBytes(file)))
            DurableFiles.replaceAmongOthers(file, content);
    }

    /// The data folder of each listed node that is still there, by its name. Empty if this key is in no sandbox.
    ///
    /// @throws StartupException if a file cannot be read
    static Map<String, Path> nodesBeside(Path paymentKey) {
        Path file = Stream.iterate(paymentKey.getParent(), folder -> folder != null, Path::getParent)
                .limit(FOLDERS_ABOVE_A_KEY)
                .map(folder -> folder.resolve(NAME))
                .filter(Files::exists)
                .findFirst()
                .orElse(null);
        if (file == null) return Map.of();
        var folders = new HashMap<String, Path>();
        for (Path node : new SettingsFile(file)
                .read(FORMAT, (json, _) -> Json.texts(json, "nodes", MOST_NODES, file::resolveSibling))) {
            if (!Files.exists(node)) continue;
            var named = SettingsFile.parse(node, "bad_settings", bytes -> {
                var json = Json.parse(bytes);
                return Map.entry(Json.text(json, "name"), new SettingsFile(node).path(json, "data"));
            });
            folders.put(named.getKey(), named.getValue());
        }
        return folders;
    }
}
