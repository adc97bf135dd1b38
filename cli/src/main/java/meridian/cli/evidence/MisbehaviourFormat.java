package meridian.cli.evidence;

import com.google.auto.service.AutoService;
import meridian.cli.payment.ProofFormat;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.evidence.MisbehaviourFile;
import meridian.protocol.json.Json;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.Verifier;

@AutoService(ProofFormat.class)
public final class MisbehaviourFormat implements ProofFormat {
    @Override
    public String name() {
        return "meridian-misbehaviour";
    }

    @Override
    public String verify(byte[] file, Verifier verifier) {
        // From the genesis, since the proof may lie on a branch that the known epochs have left.
        return MisbehaviourFile.verify(Json.parse(file), EpochChain.of(verifier.genesis(), Ed25519.SCHEME))
                .describe();
    }
}
