package meridian.gateway.payee;

import java.util.ArrayList;
import java.util.List;
import meridian.client.core.Gateway;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.SignedVerdict;
import meridian.protocol.crypto.KeyUnavailableException;
/// Signs the verdicts of all shards, with one signature for all that leave together. It belongs to the hub.

final class Notary {
    private final Gateway gateway;
    private final Post post;
    private final List<PayeeEvent.Said> unsigned = new ArrayList<>();

    Notary(Gateway gateway, Post post) {
        this.gateway = gateway;
        this.post = post;
    }

    /// Each signature costs a check at every payer under it, so none is made sooner than its letters can leave.
    void add(PayeeEvent.Said verdict) {
        if (unsigned.isEmpty()) post.beforeDeparture(this::sign);
        unsigned.add(verdict);
    }

    private void sign() {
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
