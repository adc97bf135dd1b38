package meridian.cli.payment;

import com.google.auto.service.AutoService;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ServiceLoader;
import java.util.function.Consumer;
import meridian.cli.Causes;
import meridian.cli.CommandFailure;
import meridian.cli.Subcommand;
import meridian.cli.Terminal;
import meridian.gateway.iso.Directory;
import meridian.gateway.sdk.PaymentProof;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.EpochsFile;
import meridian.protocol.proof.RosterProof;
import meridian.protocol.proof.Verifier;
import meridian.protocol.wire.MalformedException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@AutoService(Subcommand.class)
@Command(
        name = "verify",
        description =
                "Check a receipt, or a proof of a payment, a balance or misbehaviour, offline, and print what it proves.")
public final class VerifyCommand implements Subcommand {
    private static final int MAX_FILE_BYTES = EpochChain.MAX_FILE_BYTES;

    @Parameters(paramLabel = "FILE", description = "The proof, in JSON.")
    Path file = Path.of("");

    @Option(names = "--genesis", required = true, paramLabel = "G", description = "The ledger's genesis.json.")
    Path genesisFile = Path.of("");

    @Option(
            names = "--epochs",
            paramLabel = "E",
            description = "The handovers that the file leaves out, as a gateway gives them at /v1/epochs.")
    @Nullable
    Path epochsFile;

    @Override
    public Integer call() throws IOException {
        var verifier = verifierOf(readGenesis(), genesisFile);
        if (epochsFile != null) check(epochsFile, epochs -> verifier.follow(Json.parse(epochs)));
        check(file, proof -> Terminal.out().println(statementOf(proof, verifier)));
        return 0;
    }

    private String statementOf(byte[] proof, Verifier verifier) {
        MalformedException.require(
                proof.length == 0 || proof[0] != '<',
                "it is XML; 'message prove' makes a proof of a pacs.008 and its pacs.002");
        JsonNode json = Json.parse(proof);
        String format = Json.text(json, "format");
        return switch (format) {
            case PaymentProof.FORMAT ->
                PaymentProof.verify(json, verifier, genesisFile.resolveSibling(Directory.NAME))
                        .statement();
            case RosterProof.FORMAT -> RosterProof.verify(json, verifier).statement();
            default -> formatNamed(format).verify(proof, verifier);
        };
    }

    /// One that knows of the restart ceremonies which were finished in the genesis file's folder.
    public static Verifier verifierOf(Genesis genesis, Path genesisFile) throws IOException {
        var verifier = new Verifier(genesis, Ed25519.SCHEME);
        Path restarts = genesisFile.resolveSibling(EpochsFile.RESTARTS);
        if (Files.exists(restarts)) check(restarts, epochs -> verifier.follow(Json.parse(epochs)));
        return verifier;
    }

    private static void check(Path file, Consumer<byte[]> check) throws IOException {
        byte[] bytes = read(file);
        try {
            check.accept(bytes);
        } catch (MalformedException e) {
            throw new CommandFailure(file + " proves nothing: " + Causes.describe(e), e);
        } catch (RuntimeException e) {
            throw new CommandFailure(file + " could not be checked: " + Causes.describe(e), e);
        }
    }

    private Genesis readGenesis() throws IOException {
        byte[] bytes = read(genesisFile);
        try {
            return Genesis.fromJson(bytes);
        } catch (MalformedException e) {
            throw new CommandFailure(genesisFile + " is not a genesis: " + Causes.describe(e), e);
        }
    }

    private static ProofFormat formatNamed(String named) {
        for (ProofFormat format : ServiceLoader.load(ProofFormat.class)) {
            if (named.startsWith(format.name() + "/")) return format;
        }
        throw new MalformedException("its format is not that of a receipt, balance proof or misbehaviour proof");
    }

    static byte[] read(Path path) throws IOException {
        if (Files.isDirectory(path)) throw new CommandFailure(path + " is a folder, not a file");
        try (InputStream in = Files.newInputStream(path)) {
            byte[] bytes = in.readNBytes(MAX_FILE_BYTES + 1);
            if (bytes.length > MAX_FILE_BYTES) throw new CommandFailure(path + " is larger than 128 MiB");
            return bytes;
        }
    }
}
