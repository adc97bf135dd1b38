package meridian.cli.payment;

import com.google.auto.service.AutoService;
import meridian.protocol.json.Json;
import meridian.protocol.proof.Verifier;

@AutoService(ProofFormat.class)
public final class BalanceFormat implements ProofFormat {
    @Override
    public String name() {
        return "meridian-balance";
    }

    @Override
    public String verify(byte[] file, Verifier verifier) {
        return verifier.balance(Json.parse(file)).statement();
    }
}
