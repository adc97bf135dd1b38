package meridian.testkit.storage;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.ByteArrayInputStream;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.server.objects.StoreSettings;
import meridian.transport.process.SecretFiles;

/// A real S3-compatible server on loopback: SeaweedFS, whose program `weed` must be on the path.
public final class Seaweed implements AutoCloseable {
    private static final List<String> PORTS = List.of(
            "s3.port", "s3.port.grpc",
            "master.port", "master.port.grpc",
            "volume.port", "volume.port.grpc",
            "filer.port", "filer.port.grpc");
    public static final int PORT_COUNT = PORTS.size();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String IDENTITIES = """
        {"identities": [{"name": "bank", "actions": ["Admin", "Read", "Write", "List"],
          "credentials": [{"accessKey": "bank", "secretKey": "the-secret-of-a-test"}]}]}""";

    private final Process process;
    private final StoreSettings.Bucket bucket;

    private Seaweed(Process process, StoreSettings.Bucket bucket) {
        this.process = process;
        this.bucket = bucket;
    }

    /// Returns once it takes writes. Skips the test where the program is missing.
    public static Seaweed start(Path folder, int firstPort) throws IOException, InterruptedException {
        Optional<Path> program = Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
                .map(directory -> Path.of(directory, "weed"))
                .filter(Files::isExecutable)
                .findFirst();
        assumeTrue(program.isPresent(), "SeaweedFS is not installed: there is no program 'weed' on the path");
        Files.createDirectories(folder);
        Path secret = folder.resolve("secret");
        SecretFiles.create(secret, "the-secret-of-a-test");
        var command = new ArrayList<>(List.of(
                program.orElseThrow().toString(),
                "server",
                "-dir=" + folder,
                "-ip=127.0.0.1",
                "-master.peers=none",
                "-master.telemetry=false",
                "-master.volumeSizeLimitMB=64",
                "-volume.max=100",
                "-volume.minFreeSpace=0",
                "-filer.localSocket=" + folder.resolve("filer.sock"),
                "-s3",
                "-s3.port.iceberg=0",
                "-s3.localSocket=" + folder.resolve("s3.sock"),
                "-s3.config=" + Files.writeString(folder.resolve("s3.json"), IDENTITIES)));
        for (int i = 0; i < PORTS.size(); i++) command.add("-" + PORTS.get(i) + "=" + (firstPort + i));
        Process process = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("log").toFile())
                .start();
        var endpoint = URI.create("http://127.0.0.1:" + firstPort);
        var server = new Seaweed(
                process,
                new StoreSettings.Bucket(endpoint, StoreSettings.Bucket.DEFAULT_REGION, "ledger", "bank", secret));
        server.awaitWrites();
        return server;
    }

    public StoreSettings.Bucket bucket() {
        return bucket;
    }

    /// The first write also makes the bucket.
    private void awaitWrites() throws InterruptedException {
        long startNanos = System.nanoTime();
        try (ObjectStore store = bucket.open()) {
            while (true) {
                try {
                    store.put("ready", 1, () -> new ByteArrayInputStream(new byte[1]));
                    return;
                } catch (ObjectStoreException e) {
                    if (!process.isAlive() || System.nanoTime() - startNanos > PATIENCE.toNanos()) {
                        close();
                        throw new AssertionError("SeaweedFS did not start", e);
                    }
                    Thread.sleep(200);
                }
            }
        }
    }

    @Override
    public void close() {
        kill();
    }

    public void kill() {
        process.destroyForcibly().onExit().join();
    }
}
