package meridian.testkit.live;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.SecretFiles;

/// A SoftHSM token, behind a library that can be told to fail.
record SoftToken(Path folder) {
    static final String PIN = "correct horse";

    private static final Path SOFTHSM = Path.of("/usr/lib/softhsm/libsofthsm2.so");

    static SoftToken create(Path folder) throws IOException, InterruptedException {
        assumeTrue(Files.exists(SOFTHSM), "SoftHSM is not installed");
        Path tokens = Files.createDirectories(folder.resolve("tokens"));
        Path settings = Files.writeString(folder.resolve("softhsm2.conf"), "directories.tokendir = " + tokens + "\n");
        var token = new SoftToken(folder);
        SecretFiles.create(token.pinFile(), PIN);
        Launcher.runProgram(
                        Map.of("SOFTHSM2_CONF", settings.toString()),
                        "softhsm2-util",
                        "--init-token",
                        "--free",
                        "--label=bank one",
                        "--so-pin=officer",
                        "--pin=" + PIN)
                .succeeded();
        Launcher.runProgram(
                        Map.of(),
                        "gcc",
                        "-shared",
                        "-fPIC",
                        "-DSOFTHSM=\"" + SOFTHSM + "\"",
                        "-DFOLDER=\"" + folder + "\"",
                        "-o" + folder.resolve("token.so"),
                        "src/test/c/unsteady-token.c")
                .succeeded();
        return token;
    }

    String uri() {
        return "pkcs11:token=bank%20one?module-path=" + folder.resolve("token.so") + "&pin-source=file:" + pinFile();
    }

    Path pinFile() {
        return folder.resolve("pin");
    }

    long logins() throws IOException {
        return Files.size(folder.resolve("logins"));
    }

    /// `fault` is `fail`, `hang`, `lie`, or empty for none.
    void behave(String fault) throws IOException {
        DurableFiles.replace(folder.resolve("fault"), fault.getBytes(UTF_8));
    }

    void behaveTowards(ProcessHandle process, String fault) throws IOException {
        DurableFiles.replace(folder.resolve("fault." + process.pid()), fault.getBytes(UTF_8));
    }

    void unplug() throws IOException {
        Files.move(folder.resolve("tokens"), folder.resolve("unplugged"));
    }

    void plugIn() throws IOException {
        Files.move(folder.resolve("unplugged"), folder.resolve("tokens"));
    }
}
