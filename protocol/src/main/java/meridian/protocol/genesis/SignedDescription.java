package meridian.protocol.genesis;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;

/// A bank's description under its own governance key, as it hands it to the others. It is older than any ledger, so
/// it is signed for the ledger whose hash is zero.
public record SignedDescription(BankDescription bank, Signature signature) {
    private static final String FORMAT = "meridian-bank/2";
    /// That of a bank with no treasury key.
    private static final String FIRST_FORMAT = "meridian-bank/1";

    public static SignedDescription sign(BankDescription bank, Signer governance, SignatureScheme scheme) {
        return new SignedDescription(bank, new SigningDomain(Hash.ZERO, scheme).sign(governance, bank));
    }

    public boolean holds(SignatureScheme scheme) {
        return new SigningDomain(Hash.ZERO, scheme).verify(bank.governanceKey(), bank, signature);
    }

    /// The description, if its signature holds.
    public BankDescription verified(SignatureScheme scheme) {
        require(holds(scheme), "the description of " + bank.name() + " was changed after it was signed");
        return bank;
    }

    public static SignedDescription fromJson(byte[] bytes) {
        var json = Json.parse(bytes);
        if (!FIRST_FORMAT.equals(json.path("format").stringValue(""))) Json.requireFormat(json, FORMAT);
        Json.allowOnly(json, "format", "bank", "signature");
        return new SignedDescription(
                BankDescription.fromJson(Json.child(json, "bank")), Json.parsed(json, "signature", Signature::fromHex));
    }

    public byte[] toJson() {
        var json = Json.object().put("format", bank.treasuryKey() == null ? FIRST_FORMAT : FORMAT);
        json.set("bank", bank.toJson());
        return Json.toBytes(json.put("signature", signature.toString()));
    }
}
