package meridian.testkit.formats;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// The kinds of file under a folder: their paths with numbers as `#`, and of a JSON file its fields and format too.
public final class FileKinds {
    /// What 4.0.0 also writes, though its recorded ledgers happen to lack it.
    private static final Set<String> ALSO_RELEASED = Set.of(
            "cluster/NODE/log",
            "cluster/NODE/pid",
            "cluster/NODE/data/signing/journal/spare-#.log",
            "cluster/NODE/data/signing/journal/spare-from-#.log",
            "cluster/NODE/data/evidence/#.votes",
            "cluster/NODE/data/lineage/unproved",
            "cluster/NODE/data/snapshots/audited",
            "cluster/NODE/data/snapshots/changes-#",
            "cluster/NODE/data/snapshots/changing",
            "cluster/NODE/data/snapshots/fetching",
            "cluster/NODE/data/snapshots/writing",
            "cluster/gateway-#/data/B#/backing-up/*",
            "cluster/gateway-#/log",
            "cluster/gateway-#/pid");

    private FileKinds() {}

    public static SortedSet<String> under(Path folder) throws IOException {
        var kinds = new TreeSet<>(ALSO_RELEASED);
        try (var files = Files.walk(folder)) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                String kind = kindOf(folder.relativize(file).toString());
                kinds.add(kind);
                if (kind.endsWith(".json"))
                    addFields(kind + " ", JsonMapper.shared().readTree(file), kinds);
            }
        }
        return kinds;
    }

    /// A node's backup is a copy of its data. The number of a folder's format stays, and the files of a RocksDB are its
    /// own affair.
    private static String kindOf(String path) {
        return path.replaceFirst("^node/", "cluster/NODE/data/")
                .replaceFirst("(/store\\.1-[^/]*|/backing-up-[a-z]+)/.*", "$1/*")
                .replaceAll("(core|standby|watcher)-[0-9]+", "NODE")
                .replaceAll("(/index|/(days|credits)\\.[^/]+|/manifests|/backing-up)/.*", "$1/*")
                .replaceAll("[0-9a-f]{16,}|(?<!format-|store\\.|credits\\.|letters\\.|days\\.|day-ends\\.)[0-9]+", "#")
                .replaceAll("#(-#)+", "#");
    }

    private static void addFields(String at, JsonNode json, Set<String> kinds) {
        if (json.isArray()) json.forEach(element -> addFields(at, element, kinds));
        for (var field : json.properties()) {
            String name = field.getKey();
            boolean isFormat = name.equals("format") || name.equals("version");
            kinds.add(at + name + (isFormat ? "=" + field.getValue() : ""));
            addFields(at + name + ".", field.getValue(), kinds);
        }
    }
}
