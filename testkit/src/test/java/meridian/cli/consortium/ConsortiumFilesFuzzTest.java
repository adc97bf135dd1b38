package meridian.cli.consortium;

import static meridian.testkit.fuzz.Samples.CONSORTIUM;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import meridian.cli.CommandFailure;
import meridian.cli.restart.RestartFiles;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.Trail;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.SignedDescription;
import meridian.protocol.json.Json;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Finding;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.ProvenRoster;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.replica.restart.Backing;
import meridian.replica.restart.Dropped;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Report;
import meridian.testkit.fuzz.Fuzzer;
import meridian.testkit.fuzz.Samples;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// The files that banks send each other, in which a changed copy may never ask for a signature on something else.
class ConsortiumFilesFuzzTest {
    private static final SigningDomain DOMAIN = CONSORTIUM.domain();
    private static final Signer GOVERNOR =
            CONSORTIUM.keyring().signerOf(CONSORTIUM.roster().bank(0).governanceKey());
    private static final ClientMessage.Reply MEMBERS = Samples.replyWith(Finding.RosterChanges.class);

    private final RestartFiles restartFiles = new RestartFiles(DOMAIN.ledger());

    @TempDir
    Path folder;

    @Test
    void proposals() {
        var founder = CONSORTIUM.genesis().founders().getFirst();
        var proposal = new Proposal(7, 1_800_000_000_000L, new Change.AdmitBank(founder));
        var good = new ProposalFile(
                DOMAIN.ledger(),
                proposal,
                SignedDescription.sign(founder, GOVERNOR, DOMAIN.scheme()).signature(),
                List.of(Approval.of(proposal, "B01", GOVERNOR, DOMAIN)));
        fuzz(Json.parse(good.toJson()), "proposal", input -> {
            ProposalFile read = ProposalFile.read(saved(input), DOMAIN);
            assertEquals(
                    Json.parse(input).get("change").asString(),
                    read.proposal().change().describe());
        });
    }

    @Test
    void restartReports() {
        Report.Signed good = report();

        fuzz(restartFiles.toJson(good), "report", input -> {
            Report.Signed read = restartFiles.readReport(saved(input));
            unlessRefused(() -> assertArrayEquals(
                    good.report().encoded(),
                    read.verified(CONSORTIUM.roster(), DOMAIN).encoded()));
        });
    }

    @Test
    void restartPlans() {
        var found = Objects.requireNonNull(((Finding.RosterChanges) MEMBERS.finding()).appliedTo(CONSORTIUM.roster()));
        var banks = new ProvenRoster(
                found.roster(),
                found.records(),
                found.summary(),
                MEMBERS.anchor().certificate());
        var order = new Restart.Order(
                List.of(CONSORTIUM.chain().commitAt(CONSORTIUM.committee().firstHeight() - 1)));
        var plan = new Plan(
                MEMBERS.handovers(),
                banks,
                List.of(report()),
                order,
                List.of(new Dropped(Dropped.Reason.LOST, 7, order.hash(), List.of("B01"))),
                found);
        var good = new RestartFiles.PlanFile(plan, List.of(Approval.of(order, "B01", GOVERNOR, DOMAIN)));

        fuzz(restartFiles.toJson(good), "plan", input -> {
            Plan read = restartFiles.readPlan(saved(input)).plan();
            assertThrows(
                    MalformedException.class,
                    () -> read.check(EpochChain.of(CONSORTIUM.genesis(), DOMAIN.scheme())),
                    "one report is too few");
        });
    }

    /// Changes the JSON, and then the bytes within one of its fields.
    private static void fuzz(JsonNode file, String hexField, Fuzzer.Parser parser) {
        Fuzzer.text(List.of(Json.toBytes(file)), CommandFailure.class, parser);
        var copy = (ObjectNode) file.deepCopy();
        Fuzzer.binary(
                List.of(Json.hex(file, hexField)),
                CommandFailure.class,
                input -> parser.parse(Json.toBytes(copy.put(hexField, new Bytes(input).toString()))));
    }

    private static void unlessRefused(Runnable check) {
        try {
            check.run();
        } catch (MalformedException e) {
            throw new CommandFailure(String.valueOf(e.getMessage()), e);
        }
    }

    private static Report.Signed report() {
        var offer = new Act.Restart.Seat("core-1", GOVERNOR.key());
        Block first = CONSORTIUM.chain().blockAt(1);
        var report = new Report(
                "B01",
                5,
                MEMBERS.anchor().certificate(),
                List.of(CONSORTIUM.chain().blockAt(CONSORTIUM.height())),
                new Backing(
                        List.of(),
                        List.of(ResultCertificate.of(MEMBERS.anchor().certificate())),
                        List.of(first.header().compact()),
                        List.of(Trail.from(first.header())),
                        List.of(first)),
                List.of(offer));
        return new Report.Signed(report, DOMAIN.sign(GOVERNOR, report));
    }

    private Path saved(byte[] content) throws Exception {
        return Files.write(folder.resolve("file.json"), content);
    }
}
