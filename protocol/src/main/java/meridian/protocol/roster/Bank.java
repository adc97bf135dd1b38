package meridian.protocol.roster;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A bank of the consortium. Its index never changes and is never reused.
///
/// @param paymentKeys sign its batches. Two are in force during a rotation, and none after the last is revoked
/// @param gatewayKeys identify its gateways in TLS, and rotate in the same way
/// @param governanceKey signs its own acts and its approvals
/// @param treasuryKey signs its approvals of money entering or leaving. A bank may have none
/// @param suspended by the consortium: it cannot pay, act, approve or take a seat
/// @param barred for cheating: its nodes take no seat until the consortium readmits it
public record Bank(
        int index,
        String name,
        @Nullable String bic,
        List<PublicKey> paymentKeys,
        List<PublicKey> gatewayKeys,
        PublicKey governanceKey,
        @Nullable PublicKey treasuryKey,
        boolean suspended,
        boolean barred,
        Charter charter)
        implements Writable {
    public static final int MAX_KEYS_OF_A_KIND = 2;

    public Bank {
        Names.checkBank(name);
        Names.checkBic(bic);
        paymentKeys = List.copyOf(paymentKeys);
        gatewayKeys = List.copyOf(gatewayKeys);
        require(
                Math.max(paymentKeys.size(), gatewayKeys.size()) <= MAX_KEYS_OF_A_KIND,
                "a bank has at most two keys of a kind in force: revoke one first");
    }

    /// A governor with an equal share.
    public Bank(
            int index,
            String name,
            @Nullable String bic,
            List<PublicKey> paymentKeys,
            List<PublicKey> gatewayKeys,
            PublicKey governanceKey,
            @Nullable PublicKey treasuryKey,
            boolean suspended,
            boolean barred) {
        this(index, name, bic, paymentKeys, gatewayKeys, governanceKey, treasuryKey, suspended, barred, Charter.EQUAL);
    }

    public boolean governs() {
        return charter.governs();
    }

    /// Whether a batch signed by this key may be applied.
    public boolean mayPay(PublicKey key) {
        return !suspended && paymentKeys.contains(key);
    }

    public boolean mayHoldSeat() {
        return isInGoodStanding();
    }

    public boolean isInGoodStanding() {
        return !suspended && !barred;
    }

    /// Its own keys of every kind, without those of its nodes.
    public Stream<PublicKey> keys() {
        return Stream.of(
                        paymentKeys.stream(),
                        gatewayKeys.stream(),
                        Stream.of(governanceKey),
                        Stream.ofNullable(treasuryKey))
                .flatMap(keys -> keys);
    }

    public Bank withTreasuryKey(@Nullable PublicKey key) {
        return new Bank(index, name, bic, paymentKeys, gatewayKeys, governanceKey, key, suspended, barred, charter);
    }

    public Bank withKeys(List<PublicKey> payment, List<PublicKey> gateway, PublicKey governance) {
        return new Bank(index, name, bic, payment, gateway, governance, treasuryKey, suspended, barred, charter);
    }

    public Bank withStanding(boolean isSuspended, boolean isBarred) {
        return new Bank(
                index, name, bic, paymentKeys, gatewayKeys, governanceKey, treasuryKey, isSuspended, isBarred, charter);
    }

    public Bank with(Charter changed) {
        return new Bank(
                index, name, bic, paymentKeys, gatewayKeys, governanceKey, treasuryKey, suspended, barred, changed);
    }

    public static Bank read(Reader in) {
        int index = in.u16();
        String name = Names.read(in);
        String bic = in.optional(Names::read);
        List<PublicKey> payment = in.list(MAX_KEYS_OF_A_KIND, PublicKey::read);
        List<PublicKey> gateway = in.list(MAX_KEYS_OF_A_KIND, PublicKey::read);
        PublicKey governance = PublicKey.read(in);
        boolean suspended = in.bool();
        var barred = FlaggedKey.read(in);
        return new Bank(
                index,
                name,
                bic,
                payment,
                gateway,
                governance,
                barred.key(),
                suspended,
                barred.flag(),
                barred.charter());
    }

    @Override
    public void write(Writer out) {
        out.u16(index).text(name).optional(bic == null ? null : o -> o.text(requireNonNull(bic)));
        out.list(paymentKeys)
                .list(gatewayKeys)
                .put(governanceKey)
                .bool(suspended)
                .put(new FlaggedKey(barred, treasuryKey, charter));
    }
}
