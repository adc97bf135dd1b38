package meridian.gateway.iso;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.UUID;
import meridian.client.Await;
import meridian.client.GatewayState;
import meridian.client.Lineage;
import meridian.client.Status;
import meridian.client.core.Gateway;
import meridian.protocol.crypto.Hash;
import meridian.protocol.operation.AccountId;
import org.jspecify.annotations.Nullable;

/// The last final answers that a process has found for messages. The index of ids cannot replay those, since the
/// payee's verdict gave some of their transfers' fields. So without these each resend would fetch a receipt for each of
/// its transactions before it could answer. Any thread may call it.
public final class FinalAnswers {
    /// Six of the largest requests, in about 15 MB, and as many returns.
    private static final int MOST = 1 << 15;

    /// @param bank its secrets stand for one bank's gateway
    /// @param lineage since a restart ceremony can void an answer
    private record Key(
            SaltKeys bank,
            Lineage lineage,
            UUID id,
            Hash content,
            boolean isFlagged,
            @Nullable AccountId from,
            @Nullable AccountId to,
            int payee,
            @Nullable Obstacle obstacle,
            String message) {
        /// Three of them tell nearly all apart, and need no further object to be read.
        @Override
        public int hashCode() {
            return 31 * (31 * id.hashCode() + content.hashCode()) + message.hashCode();
        }
    }

    private final SequencedMap<Key, Settlement> payments = new LinkedHashMap<>();

    /// Apart, so that a busy bank's payments do not push them out between two resends.
    private final SequencedMap<Key, Settlement> returns = new LinkedHashMap<>();

    private synchronized @Nullable Settlement get(SequencedMap<Key, Settlement> answers, Key key) {
        return answers.get(key);
    }

    private synchronized void put(SequencedMap<Key, Settlement> answers, Key key, Settlement settlement) {
        answers.putLast(key, settlement);
        if (answers.size() > MOST) answers.pollFirstEntry();
    }

    private synchronized void remove(SequencedMap<Key, Settlement> answers, Key key) {
        answers.remove(key);
    }

    /// As one request sees them.
    public Recollection at(Gateway gateway, SaltKeys keys, Await await) {
        return new View(gateway, keys, await);
    }

    private final class View implements Recollection {
        private final Gateway gateway;
        private final SaltKeys keys;
        private final Await await;
        private final boolean isHalted;

        View(Gateway gateway, SaltKeys keys, Await await) {
            this.gateway = gateway;
            this.keys = keys;
            this.await = await;
            isHalted = gateway.status().state() == GatewayState.HALTED;
        }

        @Override
        public @Nullable Settlement recall(Instruction sent) {
            Settlement known = recall(payments, keyOf(sent, false));
            return known != null || !sent.identity().isBridgedByItsMessage()
                    ? known
                    : recall(payments, keyOf(sent, true));
        }

        private @Nullable Settlement recall(SequencedMap<Key, Settlement> answers, Key key) {
            Settlement known = isHalted || gateway.isOutdated() ? null : get(answers, key);
            return known == null
                            || (await == Await.COMMIT && known.answer().basis().isEarly())
                    ? null
                    : known;
        }

        @Override
        public Settlement keep(Instruction sent, Settlement found) {
            boolean isPaid = found.answer().isApplied() || recall(payments, keyOf(sent, false)) != null;
            return keep(payments, keyOf(sent, !isPaid && sent.identity().isBridgedByItsMessage()), found);
        }

        @Override
        public Settlement keep(Return sent, Settlement found) {
            Hash content = sent.transaction().content();
            return keep(
                    returns,
                    new Key(keys, gateway.lineage(), sent.id(), content, false, null, null, Payers.NONE, null, ""),
                    found);
        }

        private Settlement keep(SequencedMap<Key, Settlement> answers, Key key, Settlement found) {
            Status status = found.answer().status();
            if (!status.isCertified() && status != Status.CONFLICT) {
                Settlement known = recall(answers, key);
                // A gateway of an earlier release pays the copy of a rejected payment.
                boolean isOverturned = known != null
                        && !known.answer().isApplied()
                        && !found.similarAt().isEmpty();
                if (isOverturned) remove(answers, key);
                return known == null || isOverturned ? found : known;
            }
            put(answers, key, found.asReplay());
            return found;
        }

        /// @param isOfItsMessage for a rejection, which has taken the name of that message alone
        private Key keyOf(Instruction sent, boolean isOfItsMessage) {
            Identity identity = sent.identity();
            return new Key(
                    keys,
                    gateway.lineage(),
                    identity.formerId(),
                    sent.content(),
                    identity.isFlagged(),
                    sent.from(),
                    sent.to(),
                    sent.payeeBank(),
                    sent.obstacle(),
                    isOfItsMessage ? "\n" + identity.messageId() : "");
        }
    }
}
