package meridian.testkit.adversary;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage.Executed;
import meridian.protocol.message.ConsensusMessage.Committed;
import meridian.protocol.message.FollowMessage.Blocks;
import meridian.protocol.message.FollowMessage.Offer;
import meridian.protocol.message.Message;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.wire.Bytes;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// One of a quorum of accomplices that certify a wrong state at an agreed height. Nobody honest sees them sign anything
/// else for that height or a later one, so there is no offence to prove, and only re-execution shows the fault.
/// Accomplices know each other by the false COMMIT, and answer it with the true one so that their own nodes store the
/// block, which they then serve with the false certificate.
public final class WrongResult implements Adversary {
    private final long height;
    private final Map<Peer, Signed<Commit>> firstCommits = new LinkedHashMap<>();
    private final Set<Peer> answered = new HashSet<>();
    private @Nullable Signed<Commit> truth;

    public WrongResult(long height) {
        this.height = height;
    }

    @Override
    public void outgoing(Peer to, Message message, Hands hands) {
        switch (message) {
            case Committed(var own)
            when own.statement().height() == height -> {
                truth = own;
                hands.send(to, new Committed(Lies.withAnotherState(own, hands)));
                if (isAccomplice(to)) hands.send(to, message);
            }
            case Executed executed
            when executed.statements().stream()
                    .anyMatch(signed -> signed.statement() instanceof Commit own && own.height() == height) ->
                hands.send(to, Lies.withAnotherState(executed, own -> own.height() == height, hands));
            case Blocks blocks
            when blocks.anchor().certificate().statement().height() >= height ->
                falseCertificate(hands).flatMap(lie -> endingWith(lie, blocks)).ifPresent(cut -> hands.send(to, cut));
            case Offer offer
            when offer.height() >= height ->
                falseCertificate(hands)
                        .ifPresent(lie -> hands.send(to, new Offer(offer.handovers(), lie, List.of(), null)));
            default -> {
                if (message.statements().stream().noneMatch(this::betrays)) hands.send(to, message);
            }
        }
    }

    @Override
    public boolean admits(Peer from, Message message, Hands hands) {
        if (!(message instanceof Committed(var theirs)) || theirs.statement().height() != height) {
            // The false certificate would stop this node's own pipeline.
            return message.statements().stream().noneMatch(this::betrays);
        }
        firstCommits.putIfAbsent(from, theirs);
        if (truth == null) return false;
        if (theirs.statement().equals(truth.statement())) return isAccomplice(from);
        if (answered.add(from)) hands.send(from, new Committed(truth));
        return false;
    }

    private boolean isAccomplice(Peer peer) {
        Signed<Commit> theirs = firstCommits.get(peer);
        return theirs != null && truth != null && !theirs.statement().equals(truth.statement());
    }

    private boolean betrays(Signed<?> signed) {
        return signed.statement() instanceof Commit commit && commit.height() >= height;
    }

    private Optional<Certificate<Commit>> falseCertificate(Hands hands) {
        if (truth == null) return Optional.empty();
        Signed<Commit> own = Lies.withAnotherState(truth, hands);
        var signatures = Stream.concat(Stream.of(own), firstCommits.values().stream())
                .filter(signed -> signed.statement().equals(own.statement()))
                .map(signed -> new Certificate.SeatSignature(signed.seat(), signed.signature()))
                .distinct()
                .toList();
        return Optional.of(new Certificate<>(own.statement(), signatures))
                .filter(_ -> signatures.size() >= hands.roster().committee().quorum());
    }

    private Optional<Blocks> endingWith(Certificate<Commit> lie, Blocks blocks) {
        long before = height - blocks.first();
        if (before < 0 || before >= blocks.records().size()) return Optional.empty();
        var records = new ArrayList<>(blocks.records().subList(0, (int) before));
        StoredBlock real = StoredBlock.decode(blocks.records().get((int) before).array());
        BlockResults results = real.results();
        var doctored = new BlockResults(
                lie.statement(), results.history(), results.summary(), results.batches(), results.feeds());
        records.add(new Bytes(new StoredBlock(real.block(), doctored, lie).encoded()));
        return Optional.of(
                new Blocks(blocks.first(), blocks.follows(), false, blocks.handovers(), records, Anchor.of(lie)));
    }
}
