package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.List;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.port.Loop;
/// Signs and sends the verdicts of all shards, with one signature for all that have gathered. It belongs to the
/// hub.

final class Notary {
    /// Each signature costs a check at every payer under it, so verdicts gather for this long after one.
    private static final long GATHERING_NANOS = 4_000_000;

    private final Gateway gateway;
    private final Loop loop;
    private final List<PayeeEvent.Said> unsigned = new ArrayList<>();
    private boolean isPlanned;
    private long nextNanos;

    Notary(Gateway gateway, Loop loop) {
        this.gateway = gateway;
        this.loop = loop;
        nextNanos = loop.nanoTime();
    }

    void add(PayeeEvent.Said verdict) {
        unsigned.add(verdict);
    }

    void flush() {
        if (unsigned.isEmpty() || isPlanned) return;
        long waitNanos = nextNanos - loop.nanoTime();
        isPlanned = waitNanos > 0;
        if (isPlanned) loop.after(waitNanos, this::sign);
        else sign();
    }

    private void sign() {
        isPlanned = false;
        nextNanos = loop.nanoTime() + GATHERING_NANOS;
        try {
            List<SignedVerdict> signed = SignedVerdict.signAll(
                    gateway.bank(),
                    unsigned.stream().map(PayeeEvent.Said::word).toList(),
                    gateway.post().domain(),
                    gateway.post().signer());
            for (int i = 0; i < signed.size(); i++) {
                byte[] letter = Note.encode(new Note.Answer(signed.get(i)));
                for (Line line : unsigned.get(i).lines()) line.reply(letter);
            }
        } catch (KeyUnavailableException _) {
            // The bank is then silent, so each payer gives up at its deadline.
        }
        unsigned.clear();
    }
}
