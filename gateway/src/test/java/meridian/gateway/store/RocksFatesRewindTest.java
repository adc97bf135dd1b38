package meridian.gateway.store;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import meridian.gateway.iso.Agent;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.Message.References;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.FateStore.Named;
import meridian.gateway.store.FateStore.Position;
import meridian.protocol.operation.AccountId;
import meridian.protocol.operation.Reference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksFatesRewindTest {
    private static Fate credit(int payer, long id, long height) {
        var ref = new Ticket.Ref(payer, id);
        return new Fate(
                payer, new UUID(0, id), ref, 1, Verdict.PAID, new AccountId(9, 1), 1, true, height, 0, Reference.NONE);
    }

    @Test
    void whatIsKeptOfAnOfferOutlivesTheProcessAndARewind(@TempDir Path before, @TempDir Path after) throws IOException {
        var party = new Gist.Party(new Agent("SPARDEFF", "7", ""), 5, List.of("NORTH", ""));
        var gist = new Gist("pacs.008", List.of("M"), new References("I", "E", "T", ""), party.agent(), party, party);
        var ref = new Ticket.Ref(1, 2);
        Path left = Files.createDirectory(after.resolve("credits"));
        try (var store = new RocksFates(before.resolve("credits"))) {
            store.write(Map.of(), List.of(), new Position(20, 0));
            store.keepGist(new Ticket.Ref(3, 4), gist);
            store.write(Map.of(), List.of(), new Position(21, 0));
            store.keepGist(ref, gist);
            try (var files = Files.list(before.resolve("credits"))) {
                for (Path file : files.toList()) Files.copy(file, left.resolve(file.getFileName()));
            }
        }
        try (var store = new RocksFates(left)) {
            store.rewind(new Position(1, 1));
            assertEquals(Optional.of(gist), store.gistOf(ref));
        }
    }

    @Test
    void aRewindDropsWhatIsOfItsHeightOrAboveAndNothingElse(@TempDir Path folder) {
        Fate kept = credit(0, 1, 9);
        Fate rival = credit(1, 1, 10);
        Fate voided = credit(0, 2, 11);
        try (var store = new RocksFates(folder)) {
            store.write(
                    Map.of(kept.id(), List.of(kept, rival), voided.id(), List.of(voided)),
                    List.of(new Named(7, kept), new Named(7, voided)),
                    new Position(20, 0));
            store.rewind(new Position(10, 1));
        }

        try (var store = new RocksFates(folder)) {
            assertEquals(new Position(10, 1), store.position());
            assertEquals(List.of(kept), store.fatesOf(kept.id()));
            assertEquals(List.of(), store.fatesOf(voided.id()));
            assertEquals(List.of(kept), store.fatesNamed(7));
        }
    }
}
