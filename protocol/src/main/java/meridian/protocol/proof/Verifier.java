package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Outcome;
import meridian.protocol.wire.MalformedException;
import tools.jackson.databind.JsonNode;

/// Checks receipts and balance proofs, and remembers the handovers that they carried. So each is checked once, and a
/// later file may leave out those before [#epoch]. For any thread.
///
/// Every method that takes a file throws [MalformedException] with the reason if the file proves nothing, claims what
/// it does not prove, or contradicts a handover that is remembered.
public final class Verifier {
    private final Genesis genesis;
    private volatile EpochChain epochs;

    public Verifier(Genesis genesis, SignatureScheme scheme) {
        this.genesis = genesis;
        this.epochs = EpochChain.of(genesis, scheme);
    }

    public Genesis genesis() {
        return genesis;
    }

    /// The newest epoch whose committee it has checked: what a gateway takes as `known_epoch`.
    public long epoch() {
        return epochs.epoch();
    }

    /// All that it has checked, to be kept as an [EpochsFile].
    public EpochChain epochs() {
        return epochs;
    }

    /// Checks an [EpochsFile].
    public void follow(JsonNode epochsFile) {
        var _ = follow(EpochsFile.handovers(epochsFile, genesis));
    }

    /// The value is self-contained, whatever the file left out.
    public Verified<Receipt> receipt(JsonNode file) {
        return Receipt.verify(file, this);
    }

    /// The value is self-contained, whatever the file left out.
    public Verified<BalanceProof> balance(JsonNode file) {
        return BalanceProof.verify(file, this);
    }

    /// The anchor's commit, once the way to it has been checked.
    Commit certified(Anchor anchor, List<Handover> handovers) {
        EpochChain chain = follow(handovers);
        Certificate<Commit> certificate = anchor.certificate();
        requireReached(chain, certificate.statement().epoch());
        if (!isLeftToHandover(chain, certificate)) chain.verify(certificate);
        require(
                anchor.isLinked(),
                "the certificate's history does not hold height "
                        + anchor.commit().height());
        requireUndisputed(chain, anchor.commit().height(), certificate.statement());
        return anchor.commit();
    }

    /// The same for an early certificate, which is never of its epoch's last height.
    Commit certified(Certificate<Outcome> early, List<Handover> handovers) {
        EpochChain chain = follow(handovers);
        Commit commit = early.statement().commit();
        requireReached(chain, commit.epoch());
        Committee committee = chain.committeeOf(commit.epoch());
        Handover end = chain.endOf(commit.epoch());
        require(
                committee != null
                        && commit.height() >= committee.firstHeight()
                        && (end == null || commit.height() < end.last().height())
                        && early.isValid(chain.domain(), committee),
                "the early certificate is not of the committee in office at height " + commit.height());
        requireUndisputed(chain, commit.height(), commit);
        return commit;
    }

    private static void requireUndisputed(EpochChain chain, long height, Commit certified) {
        for (Handover handover : chain.handoversFrom(certified.epoch())) {
            if (handover instanceof Handover.Restarted(var restart, var _)
                    && restart.order().disputes(height, certified)) {
                throw new MalformedException("height " + height + " may be of a branch that a restart has abandoned:"
                        + " fetch the proof again, since only the kept branch has one from that restart");
            }
        }
    }

    /// What leads from the genesis to an anchor that has been [#certified].
    List<Handover> handoversFor(Anchor anchor) {
        EpochChain chain = epochs;
        Certificate<Commit> certificate = anchor.certificate();
        return isLeftToHandover(chain, certificate) && !chain.isValid(certificate)
                ? chain.handoversTo(certificate.statement().epoch() + 1)
                : chain.handoversFor(certificate);
    }

    private EpochChain follow(List<Handover> handovers) {
        if (handovers.isEmpty()) return epochs;
        synchronized (this) {
            requireReached(epochs, handovers.getFirst().last().epoch());
            EpochChain longer = epochs.extend(handovers);
            epochs = longer;
            return longer;
        }
    }

    /// A file may leave the signatures of an epoch's last height to its handover.
    private static boolean isLeftToHandover(EpochChain chain, Certificate<Commit> certificate) {
        Handover end = chain.endOf(certificate.statement().epoch());
        return certificate.signatures().isEmpty() && end != null && end.last().equals(certificate.statement());
    }

    private static void requireReached(EpochChain chain, long epoch) {
        if (epoch <= chain.epoch()) return;
        throw new MalformedException("no handover leads from epoch " + chain.epoch() + " to epoch " + epoch
                + "; a file that leaves handovers out needs the ledger's epochs beside it");
    }
}
