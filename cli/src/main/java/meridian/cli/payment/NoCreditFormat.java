package meridian.cli.payment;

import com.google.auto.service.AutoService;
import meridian.protocol.json.Json;
import meridian.protocol.proof.NoCreditProof;
import meridian.protocol.proof.Verifier;

@AutoService(ProofFormat.class)
public final class NoCreditFormat implements ProofFormat {
    @Override
    public String name() {
        return "meridian-no-credit";
    }

    @Override
    public String verify(byte[] file, Verifier verifier) {
        return NoCreditProof.verify(Json.parse(file), verifier).statement();
    }
}
