package meridian.testkit.live;

import static org.junit.jupiter.api.Assertions.assertTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import meridian.protocol.json.Json;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Of seven banks, five can choose a plan without the two whose members have lost the identity keys that it names.
class RefusedSeatsTest extends CeremonySandbox {
    private static final List<String> ALL = List.of("B01", "B02", "B03", "B04", "B05", "B06", "B07");
    private static final List<String> KEYLESS = List.of("core-3", "core-4");
    private static final String THE_OTHERS = as("B01", "B02", "B05", "B06", "B07");

    private final Path file = root.resolve("restart.json");
    private final String plan = "restart plan --out " + file + files(ALL, "report");
    private final String sign = "restart sign --void-lost-blocks --members-gone --node core-1 " + file;

    RefusedSeatsTest(@TempDir Path root) {
        super(root);
    }

    @Test
    void aPlanIsChosenOnlyIfAQuorumOfItsSeatsIsTaken() throws Exception {
        loseTwoIdentityKeys();
        report();
        run(plan + " --member core-1 --member core-2 --member core-3 --member core-4");
        fails("core-3 lacks the identity key", sign + as("B03"));
        run(sign + THE_OTHERS);
        fails("too few approvals", "restart finish " + file);
        fails("core-4 lacks the identity key", sign + as("B04"));
        fails(
                "too few of the plan's seats",
                sign.replace(file.toString(), carriedByHand().toString()) + THE_OTHERS);

        // One empty seat holds nothing up, and its bank can help to finish.
        run(plan + " --member core-1 --member core-2 --member core-3 --member standby-1");
        run(sign + THE_OTHERS);
        // It is carried on twice, and then a seat that has accepted it may stay away.
        for (int ballot = 3; ballot <= 4; ballot++) {
            run(plan + as("B01"));
            run(sign + as("B01", "B03", "B04", "B06", "B07"));
        }
        var finished = Launcher.run("restart", "finish", file, "--dir", dir);
        finished.succeeded();
        assertTrue(finished.err().contains("core-3 lacks the identity key"), finished.err());
        awaitPayment();
    }

    private Path carriedByHand() throws Exception {
        var json = Json.parse(Files.readAllBytes(file)).asObject().put("ballot", 2);
        json.set("carried_from", json.withObject("accepted").put("ballot", 1));
        json.set("accepted", json.get("confirmed"));
        return Files.write(root.resolve("carried.json"), Json.toBytes(json));
    }

    private void loseTwoIdentityKeys() throws Exception {
        found(ALL.size());
        keepACopy();
        for (String node : KEYLESS) run("bank rotate-node-key " + node);
        loseAllButTheCopy();
        for (String node : KEYLESS) {
            Path identity = dir.resolve(node, "identity.key");
            Files.write(identity, Files.readAllLines(identity).subList(0, 1));
        }
    }
}
