package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import meridian.cli.cluster.Processes;
import meridian.testkit.TestPorts;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/// One member runs under a mock `systemctl`, which executes the lines of the shipped unit.
@EnabledOnOs(OS.LINUX)
class SystemdTest {
    private static final String START = "start meridian@core-1.service";
    private static final String STOP = "stop meridian@core-1.service";
    private static final String MOCK = """
            #!/usr/bin/env bash
            cd "$(dirname "$0")"
            [ ! -e refuse ] || { echo "Access denied"; exit 1; }
            [ "$2" != reset-failed ] || exec rm -f start-limit-hit
            [ "$2" != start ] || [ ! -e start-limit-hit ] || { echo "Start request repeated too quickly"; exit 1; }
            echo "$2 $4" >>calls
            line() {
              sed -n "s|%n|$4|; s|%i|core-1|g; s|/opt/meridian|$PACKAGE|; s|/var/lib/meridian|$PWD/cluster|g; s|^$1=||p" \\
                "$PACKAGE/deploy/systemd/meridian@.service" | sed 's/[$][$]/$/g'
            }
            is_active() { grep -qs VmSize "/proc/$(cat main 2>/dev/null || echo 0)/status"; }
            if [ "$2" = stop ]; then
              ! is_active || kill "$(cat main)"
              while is_active; do sleep 0.05; done
            elif ! is_active; then
              eval "$(line ExecStartPre "${@:2}")"
              eval "exec $(line ExecStart "${@:2}")" >journal 2>&1 &
              echo $! >main
              MAINPID=$! eval "$(line ExecStartPost "${@:2}")"
            fi
            """;

    private final Path root;
    private final Map<String, String> environment;

    SystemdTest(@TempDir Path root) throws IOException {
        this.root = root;
        Files.setPosixFilePermissions(
                Files.writeString(root.resolve("systemctl"), MOCK), PosixFilePermissions.fromString("rwx------"));
        environment = Map.of(
                "PATH",
                root + ":" + System.getenv("PATH"),
                "PACKAGE",
                Path.of("..").toRealPath().toString());
    }

    @Test
    void commandsRestartANodeThroughItsUnitWhoseMainProcessIsTheJvm() throws Exception {
        try (var live = LiveCluster.ofFour(root.resolve("cluster"))) {
            run("run core-1").failedWith("already running");
            run("down core-1").succeeded();
            var enable = new ProcessBuilder(
                    root.resolve("systemctl").toString(), "-", "start", "--", "meridian@core-1.service");
            enable.environment().putAll(environment);
            assertEquals(0, enable.start().waitFor());
            assertRunsUnderItsUnit(live, START);

            Path key = root.resolve("cluster/core-1/identity.key");
            byte[] before = Files.readAllBytes(key);
            Files.createFile(root.resolve("refuse"));
            run("bank rotate-node-key core-1").failedWith("Access denied");
            assertArrayEquals(before, Files.readAllBytes(key));
            Files.delete(root.resolve("refuse"));

            run("bank rotate-node-key core-1").succeeded();
            assertRunsUnderItsUnit(live, START, STOP, START);
            run("bank move core-1 127.0.0.1:" + TestPorts.freeBase()).succeeded();
            assertRunsUnderItsUnit(live, START, STOP, START);
            live.kill("core-3", "core-4");
            run("restart report --out " + root).succeeded();
            assertRunsUnderItsUnit(live, STOP, START);

            run("down core-1").succeeded();
            assertTrue(new Processes(live.files())
                    .find(live.files().node("core-1"))
                    .isEmpty());
            Files.createFile(root.resolve("start-limit-hit"));
            run("start core-1").succeeded();
            assertRunsUnderItsUnit(live, STOP, START);
        }
    }

    private void assertRunsUnderItsUnit(LiveCluster live, String... calls) throws IOException {
        assertEquals(List.of(calls), Files.readAllLines(root.resolve("calls")));
        Files.delete(root.resolve("calls"));
        ProcessHandle node =
                new Processes(live.files()).find(live.files().node("core-1")).orElseThrow();
        assertEquals(Files.readString(root.resolve("main")).strip(), Long.toString(node.pid()));
        assertTrue(node.info().command().orElseThrow().endsWith("/java"));
    }

    private Launcher.Result run(String words) throws IOException, InterruptedException {
        var arguments = new ArrayList<Object>(List.of(words.split(" ", -1)));
        arguments.addAll(List.of("--dir", root.resolve("cluster")));
        return Launcher.runWith(environment, arguments.toArray());
    }
}
