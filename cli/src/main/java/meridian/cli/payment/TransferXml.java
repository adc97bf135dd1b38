package meridian.cli.payment;

import static java.util.Objects.requireNonNull;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import meridian.cli.CommandFailure;
import meridian.cli.cluster.Cluster;
import meridian.cli.csv.Spellings;
import meridian.client.Answer;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Pacs002;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Payment;
import meridian.gateway.iso.Translator;
import meridian.gateway.json.Invalid;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// A file of pacs.008 messages, read as a gateway would read it.
record TransferXml(List<Payment> payments, Spellings spellings) {
    private static final int MAX_TRANSACTIONS = 1_000_000;
    private static final int SNIFFED_BYTES = 512;

    /// Whether the file begins with a tag. Byte order marks and the zeros of UTF-16 are passed over with the spaces.
    static boolean isXml(Path file) throws IOException {
        if (!Files.isRegularFile(file)) return false;
        try (InputStream in = Files.newInputStream(file)) {
            for (byte next : in.readNBytes(SNIFFED_BYTES)) {
                if (next > ' ') return next == '<';
            }
            return false;
        }
    }

    static TransferXml read(Path file, Cluster cluster, Roster roster) throws IOException {
        Genesis genesis = cluster.genesis();
        var directory = Directory.read(cluster.genesisFile().resolveSibling(Directory.NAME), roster);
        var translator = new Translator(directory, genesis.currency(), genesis.decimals());
        try (InputStream in = Files.newInputStream(file)) {
            return new TransferXml(
                    translator.translate(Pacs008.read(in, MAX_TRANSACTIONS)), Spellings.of(genesis, roster));
        } catch (Invalid refusal) {
            throw new CommandFailure(file + ": " + refusal.explanation());
        }
    }

    Transfers transfers() {
        var transfers = new Transfers(spellings);
        for (Payment payment : payments) {
            Obstacle obstacle = payment.obstacle();
            if (obstacle != null) transfers.addInvalid(asWritten(payment), obstacle.label());
            else {
                UUID id = payment.transaction().id();
                transfers.add(id, requireNonNull(payment.from()), requireNonNull(payment.to()), payment.amount());
            }
        }
        return transfers;
    }

    /// What has no meaning on this ledger is shown as it was written.
    private Order asWritten(Payment payment) {
        Message.Transaction written = payment.transaction();
        return new Order(
                written.id(),
                account(payment.from(), written.debtor()),
                account(payment.to(), written.creditor()),
                payment.amount() > 0
                        ? spellings.format(payment.amount())
                        : written.amount().toPlainString());
    }

    private String account(@Nullable AccountId known, Message.Party written) {
        return known == null ? written.describe() : spellings.format(known);
    }

    /// Writes the pacs.002, given an answer for each of [#transfers].
    void writeReport(Path file, List<Answer> answers) throws IOException {
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            Pacs002.write(out, payments, i -> payments.get(i).obstacle() == null ? answers.get(i) : null);
        }
    }
}
