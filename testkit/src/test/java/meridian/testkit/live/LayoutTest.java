package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.nio.file.Files;
import java.nio.file.Path;
import meridian.cli.cluster.Cluster;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LayoutTest {
    @Test
    void nodesAreLocatedByTheirHostsAndAListOfSitesMustFitThem(@TempDir Path temporary) throws Exception {
        Path dir = temporary.resolve("layout");
        layout(dir, "h1=east").failedWith("no site for h2");
        layout(dir, "h1=east,h2=west,h3=west").failedWith("h3, which runs nothing");
        layout(dir, "h1=east,h2=new york").failedWith("a location is");
        assertFalse(Files.exists(dir));

        layout(dir, "h1=East,h2=west").succeeded();
        Roster roster = Cluster.open(dir).genesis().roster();
        assertEquals("east/h1", roster.requireNode("core-1").location().name());
        assertEquals("west/h2", roster.requireNode("standby-2").location().name());
    }

    private static Launcher.Result layout(Path dir, String sites) throws Exception {
        return Launcher.run("layout", "--hosts", "h1,h2", "--sites", sites, "--watchers", 0, "--dir", dir);
    }
}
