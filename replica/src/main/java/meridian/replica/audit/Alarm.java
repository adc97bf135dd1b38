package meridian.replica.audit;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Names;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A quorum has certified something that is wrong. No two signatures conflict, so this convicts nobody, but anyone can
/// confirm it by replaying the blocks.
///
/// @param signers the members who certified it, or none if the height has no certificate of its own
/// @param rivalEpoch if the fault is in a rival branch that this node only heard of, that branch's epoch. Otherwise 0
public record Alarm(long height, String fault, List<String> signers, long rivalEpoch) implements Writable {
    private static final int MAX_FAULT_BYTES = 512;

    public Alarm {
        signers = List.copyOf(signers);
    }

    public Alarm(long height, String fault, List<String> signers) {
        this(height, fault, signers, 0);
    }

    static Alarm of(long height, String fault, @Nullable Certificate<Commit> certificate, EpochChain epochs) {
        Committee committee = certificate == null
                ? null
                : epochs.committeeOf(certificate.statement().epoch());
        if (certificate == null || committee == null) return new Alarm(height, fault, List.of());
        List<String> signers = certificate.signatures().stream()
                .map(signature -> committee.member(signature.seat()).name())
                .sorted()
                .toList();
        return new Alarm(height, fault, signers);
    }

    Alarm ofRivalIn(long epoch) {
        return new Alarm(height, fault, signers, epoch);
    }

    /// Whether a ceremony has since chosen a branch. If it chose the rival, executing that raises an alarm of its own.
    boolean isSettledBy(EpochChain epochs) {
        return rivalEpoch != 0 && epochs.wasRestartedSince(rivalEpoch);
    }

    public String describe() {
        String who = signers.isEmpty() ? "" : "; certified by " + String.join(", ", signers);
        return "height " + height + " is wrong: " + fault + who;
    }

    static Alarm read(Reader in) {
        return new Alarm(in.u64(), in.text(MAX_FAULT_BYTES), in.list(Committee.MAX_SIZE, Names::read), in.u64());
    }

    @Override
    public void write(Writer out) {
        out.u64(height).text(fault).list(signers, Writer::text).u64(rivalEpoch);
    }
}
