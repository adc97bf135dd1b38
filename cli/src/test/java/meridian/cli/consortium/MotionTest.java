package meridian.cli.consortium;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.protocol.act.Change;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.agent.AgentKey;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.wire.MalformedException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// A bank signs many proposals at once, and none of them can be other than the file says.
class MotionTest {
    private static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
    private static final Duration DELAY = Duration.ofSeconds(10);

    @TempDir
    Path folder;

    @Test
    void aSwitchComesNoSoonerThanAskedAndLittleLater() throws IOException {
        long proposedAt = 1_000_000;
        Motion motion =
                reread(Motion.of(Hash.ZERO, Ladder.rungs(3, proposedAt, Duration.ofDays(29)), DELAY, 1), "", "");

        for (long blocks = 1; blocks < 2_000_000_000L; blocks = blocks * 3 / 2 + 1) {
            long rung = Ladder.heightOf(
                    Ladder.firstFrom(proposedAt + blocks, motion.proposals()).orElseThrow());
            long late = rung - proposedAt - blocks;
            assertTrue(late >= 0 && late <= Math.max(10, blocks / 25), blocks + " blocks, and " + late + " more");
        }
    }

    @Test
    void noRungIsAnotherVersionOrAnotherChange() {
        var rung = new Change.SwitchRules(3, 100);
        for (Change stray : List.of(new Change.SwitchRules(4, 200), new Change.SuspendBank("Fir", true), agent("Fir")))
            assertThrows(MalformedException.class, () -> Motion.of(Hash.ZERO, List.of(rung, stray), DELAY, 1));
    }

    @Test
    void theFileListsEveryAgentAsItWillBeSigned() throws IOException {
        Motion motion = Motion.of(Hash.ZERO, List.of(agent("Fir"), agent("Oak")), null, 1);

        assertEquals(motion, reread(motion, "", ""));
        assertThrows(CommandFailure.class, () -> reread(motion, "to Oak", "to Elm"));
    }

    private static Change agent(String bank) {
        return new Change.RegisterAgents(
                List.of(new AgentEntry(AgentKey.member("of " + bank), AgentEntry.EARLIEST, bank)));
    }

    private Motion reread(Motion motion, String words, String forged) throws IOException {
        Path file = Files.write(folder.resolve("motion.json"), motion.toJson());
        return Motion.read(Files.writeString(file, Files.readString(file).replace(words, forged)), DOMAIN);
    }
}
