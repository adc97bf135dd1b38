package meridian.cli.restart;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.Approvals;
import meridian.cli.consortium.OwnBank;
import meridian.node.platform.FileDisk;
import meridian.protocol.crypto.Hash;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.restart.Abstention;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.Plan;
import meridian.transport.process.DurableFiles;

/// What one bank has promised about restarts. It signs a plan or refuses it, never both. A signature binds it until
/// a restart is finished or too many banks have refused, and meanwhile it signs no other and its nodes stay out.
///
/// Each promise is on disk before its signature leaves, and each step can be run again after a crash.
record Promises(OwnBank bank) {
    /// A restart that the bank has signed, and that may yet be finished.
    record Open(Restart.Order order, Roster banks) implements Writable {
        static Open read(Reader in) {
            return new Open(Restart.Order.read(in), Roster.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(order).put(banks);
        }
    }

    Optional<Open> open() {
        return Files.exists(openFile())
                ? Optional.of(PublicFiles.read(openFile(), bytes -> Reader.decode(bytes, Open::read)))
                : Optional.empty();
    }

    boolean hasSignedIn(long epoch) {
        return Files.exists(signedFile(epoch));
    }

    /// Two restarts that can both be finished would be a fork.
    void requireFreeToSign(Restart.Order order) {
        if (hasRefused(order)) throw new CommandFailure("this restart is refused or called off at " + bank.name());
        Restart.Order earlier = open().map(Open::order).orElse(order);
        if (earlier.equals(order) && (!hasSignedIn(order.epoch()) || hasSigned(order))) return;
        throw new CommandFailure(bank.name() + " has already signed another restart of epoch " + earlier.epoch());
    }

    /// The caller must have the bank's nodes abstain before the signature leaves.
    Approval sign(Plan plan) throws IOException {
        Restart.Order order = plan.order();
        requireFreeToSign(order);
        DurableFiles.replace(openFile(), new Open(order, plan.banks().roster()).encoded());
        DurableFiles.replace(signedFile(order.epoch()), order.hash().encoded());
        return bank.approve(order);
    }

    Approval refuse(Restart.Order order) throws IOException {
        if (hasSigned(order)
                || open().filter(open -> open.order().equals(order)).isPresent())
            throw new CommandFailure(bank.name() + " has signed this restart, and cannot take that back");
        DurableFiles.replace(refusedFile(order), new byte[0]);
        return bank.approve(new CallOff(order.hash()));
    }

    /// Frees the bank from its open signature, if these refusals show that it can no longer count.
    void callOff(Open open, List<Approval> refusals) throws IOException, InterruptedException {
        Restart.Order order = open.order();
        if (!hasRefused(order)) {
            if (refusals.isEmpty()) {
                throw new CommandFailure(bank.name() + " has signed a restart of epoch " + order.epoch()
                        + ", which may yet void what that committee certifies: finish it, or name the files of "
                        + CallOff.needed(open.banks()) + " banks that have run 'meridian restart refuse'");
            }
            var callOff = new CallOff(order.hash());
            callOff.requireFinal(
                    Approvals.valid(refusals, callOff, open.banks(), bank.domain()), open.banks(), bank.domain());
            DurableFiles.replace(refusedFile(order), new byte[0]);
        }
        DurableFiles.delete(signedFile(order.epoch()));
        for (Entry node : bank.nodes()) {
            try (var stopped = new StoppedNode(bank.cluster(), node)) {
                Abstention.end(stopped.disk());
            }
        }
        DurableFiles.delete(openFile());
    }

    /// A restart is finished. A running node comes in by itself once it hears of that.
    void finished() throws IOException {
        for (Entry node : bank.nodes()) {
            Path data = bank.cluster().dataOf(node);
            if (Files.isDirectory(data)) Abstention.end(FileDisk.at(data));
        }
        DurableFiles.delete(openFile());
    }

    /// Has a node stay out, if the bank has an open signature.
    void keepOut(Entry node) throws IOException, InterruptedException {
        Optional<Open> open = open();
        if (open.isEmpty()) return;
        try (var stopped = new StoppedNode(bank.cluster(), node)) {
            Abstention.begin(stopped.disk(), open.get().order().epoch());
        }
    }

    private boolean hasSigned(Restart.Order order) {
        return hasSignedIn(order.epoch())
                && PublicFiles.read(signedFile(order.epoch()), Hash::of).equals(order.hash());
    }

    private boolean hasRefused(Restart.Order order) {
        return Files.exists(refusedFile(order));
    }

    private Path openFile() {
        return bank.folder().resolve("restart.signed");
    }

    private Path signedFile(long epoch) {
        return bank.folder().resolve("restart-of-epoch-" + epoch);
    }

    private Path refusedFile(Restart.Order order) {
        return bank.folder().resolve("restart-refused-" + order.hash());
    }
}
