package meridian.cli.payment;

import com.google.auto.service.AutoService;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Verifier;

@AutoService(ProofFormat.class)
public final class ReceiptFormat implements ProofFormat {
    @Override
    public String name() {
        return "meridian-receipt";
    }

    @Override
    public String verify(byte[] file, Verifier verifier) {
        return verifier.receipt(Json.parse(file)).statement();
    }
}
