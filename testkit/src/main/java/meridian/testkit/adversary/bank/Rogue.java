package meridian.testkit.adversary.bank;

import static java.util.Objects.requireNonNull;

import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import meridian.cli.CommandFailure;
import meridian.cli.Progress;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.SigningDomain;

/// Takes a bank over from its gateway, as often as it has to, and sends at a fixed rate whatever comes of it.
final class Rogue {
    private static final Duration TICK = Duration.ofMillis(1);
    private static final Duration OPENING_RESEND = Duration.ofMillis(100);
    private static final int OPENING_ATTEMPTS = 300;
    private static final long QUESTION_NANOS = 10_000_000;

    /// What it is short of after a pause is made up for this long at most, so that the rate stays even.
    private static final long MAX_ARREARS_NANOS = 100_000_000;

    /// @param recipients of all batches but the openings
    /// @param forges whether those batches' signatures are false
    record Conduct(int bank, List<Peer.Node> recipients, int rate, int transfersPerBatch, boolean forges) {}

    private final DirectLine line;
    private final SigningDomain domain;
    private final List<Peer.Node> members;
    private final long epoch;
    private final Conduct conduct;
    private final SplittableRandom dice = new SplittableRandom();
    private long nextQuestionNanos = System.nanoTime();
    private long sent;
    private long certified;

    Rogue(DirectLine line, SigningDomain domain, List<Peer.Node> members, long epoch, Conduct conduct) {
        this.line = line;
        this.domain = domain;
        this.members = members;
        this.epoch = epoch;
        this.conduct = conduct;
    }

    /// Transfers, copies included.
    long sent() {
        return sent;
    }

    long certified() {
        return certified;
    }

    void run(Duration length) throws InterruptedException {
        BatchStream stream = open();
        var progress = new Progress();
        long gapNanos = Math.max(1, conduct.transfersPerBatch() * 1_000_000_000L / conduct.rate());
        long dueNanos = System.nanoTime();
        long endNanos = dueNanos + length.toNanos();
        for (long now = dueNanos; now - endNanos < 0; now = System.nanoTime()) {
            ChainHead head = head(now);
            if (stream.isVoidedBy(head)) stream = open();
            else certified += stream.advanceTo(head, now);
            for (dueNanos = Math.max(dueNanos, now - MAX_ARREARS_NANOS); dueNanos <= now; dueNanos += gapNanos) {
                line.submit(conduct.recipients(), stream.next(now));
                sent += conduct.transfersPerBatch();
            }
            progress.report(() -> "%,d sent, %,d certified".formatted(sent, certified));
            Thread.sleep(TICK);
        }
    }

    private BatchStream open() throws InterruptedException {
        var nonce = new Hash(dice.nextLong(), dice.nextLong(), dice.nextLong(), dice.nextLong());
        Hash awaited = null;
        for (int attempt = 0; attempt < OPENING_ATTEMPTS; attempt++) {
            line.askForHead(members, epoch, 0);
            Thread.sleep(OPENING_RESEND);
            ChainHead head = line.head();
            if (head == null) continue;
            if (head.opening().equals(awaited)) return streamAfter(head);
            var opening =
                    Batch.opening(domain, line.paymentKey(), conduct.bank(), head.opening(), nonce, line.branch());
            awaited = opening.hash();
            line.submit(members, opening);
        }
        throw new CommandFailure("the members did not certify the bank's opening");
    }

    private BatchStream streamAfter(ChainHead opened) {
        var signing = conduct.forges() ? new SigningDomain(Hash.ZERO, domain.scheme()) : domain;
        return new BatchStream(signing, line.paymentKey(), conduct.bank(), conduct.transfersPerBatch(), opened);
    }

    private ChainHead head(long nowNanos) {
        if (nowNanos - nextQuestionNanos >= 0) {
            nextQuestionNanos = nowNanos + QUESTION_NANOS;
            line.askForHead(List.of(members.get(dice.nextInt(members.size()))), epoch, 0);
        }
        return requireNonNull(line.head());
    }
}
