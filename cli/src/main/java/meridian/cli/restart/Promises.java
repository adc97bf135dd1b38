package meridian.cli.restart;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.PublicFiles;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.OwnBank;
import meridian.cli.restart.RestartFiles.PlanFile;
import meridian.node.NodeSettings;
import meridian.node.RestartApprovals;
import meridian.node.RestartMarks;
import meridian.protocol.crypto.Hash;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Restart;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.restart.Abstention;
import meridian.replica.restart.Ballot;
import meridian.replica.restart.CallOff;
import meridian.replica.restart.KnownBanks;
import meridian.replica.restart.Plan;
import meridian.replica.restart.Voter;
import meridian.transport.process.DurableFiles;
import org.jspecify.annotations.Nullable;

/// What one bank has promised about restarts, kept beside the keys that it promised with: its votes beside the
/// governance key, and its abstention beside each node's identity key.
///
/// Each promise is on disk before its signature leaves, and each step can be run again after a crash.
record Promises(OwnBank bank) {
    private static final int VERSION = 1;

    /// A plan's banks, with their place in the ledger.
    private record Banks(Roster roster, KnownBanks keys) implements Writable {
        static Banks of(Plan plan, EpochChain founding) {
            return new Banks(plan.banks().verified(founding.extend(plan.handovers())), KnownBanks.of(plan, founding));
        }

        static Banks read(Reader in) {
            return new Banks(Roster.read(in), KnownBanks.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(roster).put(keys);
        }
    }

    /// @param banks those of its last vote, who can call that off
    private record Kept(Voter voter, @Nullable Banks banks) {
        static Kept read(Reader in, Hash ledger) {
            in.version(VERSION);
            var kept = new Kept(Voter.read(in), in.optional(Banks::read));
            MalformedException.require(
                    Hash.read(in).equals(ledger), "it is of another ledger, as are the files 'restart*' beside it");
            return kept;
        }
    }

    Voter voter() {
        return kept().voter();
    }

    /// Whether it has checked this plan, and its nodes abstain.
    boolean hasVotedFor(Ballot ballot) {
        Ballot last = voter().last();
        return last != null && last.plan().equals(ballot.plan());
    }

    /// The plan that it has confirmed, with the acceptances that it saw.
    Optional<PlanFile> locked() {
        return voter().lock() == null ? Optional.empty() : Optional.of(files().readPlan(lockedFile()));
    }

    /// Stores a vote in this ballot.
    void keep(Voter voter, Ballot ballot, PlanFile file) throws IOException {
        Kept before = kept();
        if (voter.equals(before.voter())) return;
        if (ballot.equals(voter.lock())) DurableFiles.replace(lockedFile(), Json.toBytes(files().toJson(file)));
        EpochChain founding =
                EpochChain.of(bank.cluster().genesis(), bank.domain().scheme());
        keep(voter, ballot.equals(voter.last()) ? Banks.of(file.plan(), founding) : before.banks());
    }

    /// Releases 1.0.0 and 2.0.0 approved with no ballot, and kept only this file.
    void requireNoOtherApproval(Restart.Order order) {
        Path file = approvalFile(order.epoch());
        if (Files.exists(file) && !PublicFiles.read(file, Hash::of).equals(order.hash()))
            throw new CommandFailure(bank.name() + " has already signed another restart of epoch " + order.epoch());
    }

    void keepApproval(Restart.Order order) throws IOException {
        DurableFiles.replace(approvalFile(order.epoch()), order.hash().encoded());
    }

    /// The epochs whose restart it has approved, in ceremonies that are not known here to be over.
    List<Long> approvedEpochs() {
        long ceremony = voter().ceremony();
        return approvals().epochs().filter(epoch -> epoch >= ceremony).toList();
    }

    /// @param isRevoked whether an approval of this plan by an earlier release no longer counts
    CallOff refuse(Plan plan, Ballot ballot, boolean isRevoked) throws IOException {
        try {
            MalformedException.require(
                    approvals()
                            .epochs()
                            .filter(epoch -> !isRevoked || epoch != plan.order().epoch())
                            .noneMatch(epoch -> epoch >= ballot.ceremony()),
                    "it has approved a restart, and cannot take that back. If that was under an earlier release and"
                            + " the ledger has gone on, first run 'meridian bank rotate-key governance'");
            if (isRevoked) requireNoOtherApproval(plan.order());
            Voter voter = voter().in(ballot.ceremony()).refuse(ballot.number());
            var callOff = new CallOff(voter.ceremony(), voter.refused());
            bank.approve(callOff, plan.banks().roster())
                    .check(callOff, plan.banks().roster(), bank.domain());
            keep(voter, kept().banks());
            return callOff;
        } catch (MalformedException e) {
            throw new CommandFailure(bank.name() + " cannot refuse: " + e.getMessage(), e);
        }
    }

    /// Frees the bank and its nodes, unless a plan that it has voted for may yet be chosen.
    void callOff(List<CallOff.Refusal> refusals, KnownBanks latest) throws IOException, InterruptedException {
        Voter voter = voter();
        Ballot last = voter.last();
        if (last != null) {
            requireCalledOff(last, refusals, requireNonNull(kept().banks()), latest);
            keep(voter.calledOff(), null);
        }
        DurableFiles.delete(lockedFile());
        remark(voter.ceremony(), Abstention.NONE);
    }

    /// The same for an approval by 1.0.0 or 2.0.0, if the bank gave one to this plan. Call it after [#callOff]. No
    /// refuser's key in force has approved in that ceremony, and none will unless a later ballot chooses the plan.
    boolean callOffEarlierRelease(Plan plan, EpochChain founding, List<CallOff.Refusal> refusals, KnownBanks latest)
            throws IOException, InterruptedException {
        Path file = approvalFile(plan.order().epoch());
        if (!Files.exists(file)) return false;
        requireNoOtherApproval(plan.order());
        requireCalledOff(plan.ballot(1, founding), refusals, Banks.of(plan, founding), latest);
        try (var stopped = new StoppedNodes(bank.cluster())) {
            // Any node of the folder may have read the file.
            for (Entry node : bank.cluster().nodes()) stopped.stop(node);
            DurableFiles.delete(file);
        }
        return true;
    }

    /// A bank refuses under every key that it keeps. The plan's and the latest must be among them.
    private void requireCalledOff(Ballot ballot, List<CallOff.Refusal> refusals, Banks banks, KnownBanks latest) {
        var later = new LaterKeys(latest.since(banks.keys()), banks.roster(), bank.domain());
        var words = refusals.stream()
                .collect(groupingBy(CallOff.Refusal::callOff, mapping(CallOff.Refusal::approval, toList())));
        var valid = refusals.stream()
                .filter(each -> later.isUnderRostersKey(each.approval(), each.callOff()))
                .filter(each ->
                        later.counts(each.approval(), each.callOff(), requireNonNull(words.get(each.callOff()))))
                .toList();
        try {
            CallOff.requireFinal(ballot, valid, banks.roster(), bank.domain());
        } catch (MalformedException e) {
            throw new CommandFailure(bank.name() + " has signed, and " + e.getMessage(), e);
        }
    }

    /// This plan's restart is finished. A running node comes in by itself once it hears of that.
    void finished(Plan plan, long ceremony) throws IOException, InterruptedException {
        if (voter().ceremony() > ceremony) return;
        remark(ceremony, plan.order().epoch());
        keep(Voter.fresh(plan.last().epoch() + 1), null);
        DurableFiles.delete(lockedFile());
    }

    /// Has every node abstain from its next start on. The caller holds them stopped.
    void abstain(long ceremony, long epoch) throws IOException {
        for (Entry node : bank.nodes()) mark(node, ceremony, epoch);
    }

    /// Restarts the nodes that lose a mark.
    private void remark(long ceremony, long epoch) throws IOException, InterruptedException {
        for (Entry node : bank.nodes()) {
            boolean losesOne = marksOf(node).all().stream().anyMatch(mark -> mark >= ceremony && mark != epoch);
            try (var _ = losesOne ? new StoppedNode(bank.cluster(), node) : null) {
                mark(node, ceremony, epoch);
            }
        }
    }

    /// Leaves this as the node's only mark of the ceremony.
    private void mark(Entry node, long ceremony, long epoch) throws IOException {
        RestartMarks marks = marksOf(node);
        if (epoch != Abstention.NONE) marks.add(epoch);
        for (long mark : marks.all()) {
            if (mark >= ceremony && mark != epoch) marks.remove(mark);
        }
    }

    private RestartMarks marksOf(Entry node) {
        return new RestartMarks(
                NodeSettings.read(bank.cluster().settingsOf(node)),
                bank.domain().ledger());
    }

    private Kept kept() {
        return Files.exists(votesFile())
                ? PublicFiles.read(
                        votesFile(),
                        bytes -> Reader.decode(
                                bytes, in -> Kept.read(in, bank.domain().ledger())))
                : new Kept(Voter.fresh(0), null);
    }

    private void keep(Voter voter, @Nullable Banks banks) throws IOException {
        DurableFiles.replace(
                votesFile(),
                new Writer()
                        .version(VERSION)
                        .put(voter)
                        .optional(banks)
                        .put(bank.domain().ledger())
                        .toBytes());
    }

    private RestartFiles files() {
        return new RestartFiles(bank.domain().ledger());
    }

    private Path votesFile() {
        return bank.folder().resolve("restart.votes");
    }

    private Path lockedFile() {
        return bank.folder().resolve("restart.confirmed.json");
    }

    private Path approvalFile(long epoch) {
        return approvals().fileOf(epoch);
    }

    private RestartApprovals approvals() {
        return new RestartApprovals(bank.folder());
    }
}
