package meridian.cli.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.transport.process.SecretFiles;
import org.apache.commons.io.file.PathUtils;

/// A class data archive for this build: the classes and lambdas that a training run used, parsed, verified and linked.
/// A JVM with the vector module refuses linked classes, so a second file has the same ones unlinked.
///
/// Nothing needs it. The launcher names the file after the jars and the JDK, so an upgrade finds none, and a JVM
/// starts without one that is damaged or does not suit its flags.
public record StartupCache(Path file) {
    private static final String TRAINING_MAIN = "meridian.cli.warmup.TrainingRun";
    private static final Duration PATIENCE = Duration.ofMinutes(2);

    /// Empty if the launcher has none to offer, or this JVM was started without it.
    public static Optional<StartupCache> ofThisBuild() {
        return Optional.of(System.getProperty("meridian.cache", ""))
                .filter(path -> !path.isEmpty())
                .map(path -> new StartupCache(Path.of(path)));
    }

    /// For a JVM that is about to start.
    List<String> flags(boolean hasVectorModule) {
        if (!exists()) return List.of();
        // The JVM reports as an error that it cannot share its module graph beside the vector module.
        return List.of(
                "-XX:SharedArchiveFile=" + (hasVectorModule ? unlinked() : file),
                "-XX:+VerifySharedSpaces",
                "-Xlog:aot*=off,cds*=off");
    }

    /// For a first start, which nobody is timing.
    void makeIfPossible() throws InterruptedException {
        try {
            make();
        } catch (IOException | CommandFailure e) {
            Terminal.note("Going on without a start-up cache: " + Causes.describe(e));
        }
    }

    /// For a restart, which must not wait. The next one then gains.
    void makeInBackground() throws IOException, InterruptedException {
        if (exists()) return;
        Process maker = new ProcessBuilder(JavaCommand.inBackground("warm"))
                .redirectInput(new File("/dev/null"))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        Priority.yieldSession(maker);
    }

    /// Returns the file, after making it if it is missing. Of several callers at once, one works and the rest wait.
    public Path make() throws IOException, InterruptedException {
        if (exists()) return file;
        Files.createDirectories(file.getParent());
        try (var lock = FileChannel.open(file.resolveSibling("lock"), CREATE, WRITE);
                var _ = lock.lock()) {
            if (exists()) return file;
            Terminal.note("Making the start-up cache, once for this build");
            Path work = file.resolveSibling("training");
            if (Files.exists(work)) PathUtils.deleteDirectory(work);
            SecretFiles.createFolder(work);
            train(work);
            install(work);
            PathUtils.deleteDirectory(work);
        }
        return file;
    }

    private void train(Path work) throws IOException, InterruptedException {
        Path classes = work.resolve("classes");
        run(
                work,
                JavaCommand.product(
                        JvmFlags.forCache("-XX:DumpLoadedClassList=" + classes),
                        TRAINING_MAIN,
                        work.resolve("ledger").toString()));
        for (Path archive : archives()) {
            run(
                    work,
                    JavaCommand.product(JvmFlags.forCache(
                            "-Xshare:dump",
                            archive.equals(file) ? "-XX:+AOTClassLinking" : "-XX:-AOTClassLinking",
                            "-XX:SharedClassListFile=" + classes,
                            "-XX:SharedArchiveFile=" + work.resolve(archive.getFileName()))));
        }
    }

    private static void run(Path work, List<String> command) throws IOException, InterruptedException {
        Path log = work.resolve("log");
        Process step = new ProcessBuilder(command)
                .directory(work.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        try {
            if (!step.waitFor(PATIENCE) || step.exitValue() != 0)
                throw new CommandFailure("the cache could not be made; see " + log);
        } finally {
            step.destroyForcibly();
        }
    }

    /// Deleting an older build's cache does not disturb the processes that have it mapped.
    private void install(Path work) throws IOException {
        try (var older = Files.newDirectoryStream(file.getParent(), "meridian-*")) {
            for (Path cache : older) Files.delete(cache);
        }
        for (Path archive : archives()) {
            Path made = work.resolve(archive.getFileName());
            try (var content = FileChannel.open(made)) {
                content.force(true);
            }
            Files.move(made, archive, ATOMIC_MOVE);
        }
    }

    /// The last one marks the cache as complete.
    private List<Path> archives() {
        return List.of(unlinked(), file);
    }

    private Path unlinked() {
        return file.resolveSibling(file.getFileName() + ".unlinked");
    }

    private boolean exists() {
        return Files.isReadable(file);
    }
}
