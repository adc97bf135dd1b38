package meridian.gateway.mirror;

import java.time.Duration;
import java.util.function.Consumer;
import meridian.client.core.Gateway;
import meridian.client.post.Letter;
import meridian.client.post.Line;
import meridian.client.post.Post;
import meridian.gateway.letter.Note;
import meridian.gateway.letter.Ticket;
import meridian.protocol.port.Loop;
import meridian.protocol.wire.Bytes;

/// Carries a [Mirror]'s letters during one life of the exchange. It belongs to the hub.
///
/// A twin may be of release 5.0.0, which must get no letter that it cannot read. So the call is a receipt for a message
/// that cannot exist, which that release ignores, and all else goes only over a line that has brought a call or a word.
public final class TwinPost {
    private static final Duration TICK = Duration.ofMillis(500);
    /// Long enough for the post to ask for gateways that it does not know.
    private static final Duration STANDING = Duration.ofMillis(500);

    private static final Ticket.Ref NO_MESSAGE = new Ticket.Ref(0x6d6972726f722f31L, 0);

    private final Gateway gateway;
    private final int bank;
    private final Loop hub;
    private final Post post;
    private final Mirror mirror;

    public TwinPost(Gateway gateway, Loop hub, Post post, Mirror mirror) {
        this.gateway = gateway;
        bank = gateway.bank();
        this.hub = hub;
        this.post = post;
        this.mirror = mirror;
    }

    /// Any thread may call it.
    public void start() {
        mirror.attach(hasRows -> hub.post(() -> call(hasRows)));
        hub.every(TICK, mirror::tick);
    }

    /// Takes the letter if it is a call, and says whether it was.
    public boolean takesAsCall(Line from, Note.Copied copied) {
        boolean isCall = copied.ref().equals(NO_MESSAGE);
        if (isCall && isFromATwin(from)) mirror.met(replyOn(from));
        return isCall;
    }

    public void read(Line from, Note.Mirrored letter) {
        if (isFromATwin(from)) mirror.heard(replyOn(from), letter.word().array());
    }

    private void call(boolean hasRows) {
        // Before version 5 of the rules it might wake a twin that has no use for them.
        if (hasRows && gateway.agents().fifth() != null) post.knock(bank);
        Letter call = post.send(bank, Note.encode(new Note.Copied(bank, NO_MESSAGE, Note.UNNAMED_DISK)));
        if (call != null) hub.after(STANDING, () -> post.withdraw(bank, call));
    }

    private boolean isFromATwin(Line line) {
        return line.bank() == bank && !post.isToItself(line);
    }

    private Consumer<byte[]> replyOn(Line line) {
        return word -> {
            byte[] letter = Note.encode(new Note.Mirrored(new Bytes(word)));
            hub.post(() -> line.reply(letter));
        };
    }
}
