package meridian.cli.restart;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AbandonedMessagesTest {
    @Test
    void aGatewayThatAbandonsItsBranchKeepsItsWaitingMessages(@TempDir Path process) throws IOException {
        Path bank = process.resolve("Alder");
        Path index = Files.createDirectories(bank.resolve("index"));
        Path recall = Files.writeString(
                Files.createDirectory(bank.resolve("letters.1-G-0")).resolve("TO"), "recall");
        Path mark = Files.writeString(bank.resolve("inbox-mark.1-G-0"), "mark");
        Object folder = Files.getAttribute(bank, "fileKey");

        Withdrawal.setAside(bank);

        assertEquals(
                folder,
                Files.getAttribute(bank, "fileKey"),
                "the messages left for a moment, so a kill could lose them");
        assertEquals(List.of("recall", "mark"), List.of(Files.readString(recall), Files.readString(mark)));
        assertFalse(Files.exists(index));
    }
}
