package meridian.replica.restart;

import java.util.Collection;
import java.util.List;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signable;
import meridian.protocol.wire.Writer;

/// A bank's word that its report still held once these other reports existed. A bank with no vote signs no plan, so
/// nothing else shows that it has not cancelled its report and paid on. No date can show it, since clocks may be wrong.
public record Hindsight(Hash own, List<Hash> others) implements Signable {
    public static Hindsight of(Report own, Collection<Report> others) {
        return new Hindsight(
                hashOf(own), others.stream().map(Hindsight::hashOf).distinct().toList());
    }

    public boolean isOf(Report report) {
        return own.equals(hashOf(report));
    }

    static Hash hashOf(Report report) {
        return Sha256.of("restart-report-hash/1", report);
    }

    @Override
    public String purpose() {
        return "restart-hindsight/1";
    }

    @Override
    public void write(Writer out) {
        out.put(own).list(others);
    }
}
