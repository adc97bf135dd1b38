package meridian.replica.signing;

import static meridian.protocol.vote.Vote.Kind.NOTARIZE;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import meridian.protocol.chain.Block;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.ChainEnd;
import meridian.protocol.chain.Opening;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.ConsensusMessage.Nullified;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.replica.pool.Batches;
import org.jspecify.annotations.Nullable;

/// A key in seat 0, which opens view 1. The guard leaves other members' signatures to its caller, so the certificates
/// here have none.
abstract class GuardRig {
    static final SigningDomain DOMAIN = new SigningDomain(Hash.ZERO, Ed25519.SCHEME);
    static final int SEGMENT_BYTES = 4096;
    static final Signature UNSIGNED = Reader.decode(new byte[64], Signature::read);
    static final Hash BEFORE = new Hash(7, 7, 7, 7);

    final MemoryPlatform platform = new MemoryPlatform();
    final Committee committee = committeeWith(SigningRecord.create(platform.disk(), Ed25519.SCHEME, platform.random()));
    final ChainEnd start = ChainEnd.ofEpoch(committee, BEFORE);
    final Map<Hash, BlockHeader> headers = new HashMap<>();
    final List<Statement> sent = new ArrayList<>();
    final Block first = child(start, 1);
    final Block second = child(first);
    final Block rival = child(start, 2);
    List<Block> journaled = List.of();
    final List<Warrant> warrants = new ArrayList<>();
    Journal journal = new Journal(platform, Ed25519.SCHEME, SEGMENT_BYTES);
    SigningGuard guard = restart();

    final SigningGuard restart() {
        platform.crash();
        journal = new Journal(platform, Ed25519.SCHEME, SEGMENT_BYTES);
        var opened = new ArrayList<Journal.Opened>();
        journal.open(opened::add);
        platform.runTasks();
        journaled = opened.getFirst().blocks();
        var fresh = new SigningGuard(DOMAIN, journal, opened.getFirst());
        assertTrue(fresh.enter(committee, 0, BEFORE, warrants::add));
        return fresh;
    }

    boolean notarize(Block block) {
        boolean signed = guard.notarize(block, UNSIGNED, null, vote -> sent.add(vote.statement()));
        platform.runTasks();
        return signed;
    }

    boolean lock(Block block) {
        boolean signed = guard.finalizeVote(notarization(block), headers::get, vote -> sent.add(vote.statement()));
        platform.runTasks();
        return signed;
    }

    Nullified nullify() {
        var said = new ArrayList<Nullified>();
        guard.nullify(said::add);
        platform.runTasks();
        sent.add(said.getFirst().vote().statement());
        return said.getFirst();
    }

    void decide(Block block) {
        guard.decide(block, null, List.of(), () -> {});
    }

    final Block child(Block parent) {
        return child(ChainEnd.at(parent.header()), 1);
    }

    final Block child(ChainEnd end, long timeMillis) {
        return known(end.childBlock(timeMillis, List.of(), List.of(), end.proposer(), null));
    }

    Block handing(ChainEnd end, int successor) {
        return known(end.childBlock(1, List.of(), List.of(), successor, null));
    }

    Block known(Block block) {
        headers.put(block.hash(), block.header());
        return block;
    }

    static Vote vote(Vote.Kind kind, Block block) {
        return block.header().vote(kind);
    }

    static Certificate<Vote> notarization(Block block) {
        return new Certificate<>(vote(NOTARIZE, block), List.of());
    }

    static Opening opening(long view, Block lock) {
        return new Opening(nullification(view, lock), List.of());
    }

    static Nullification nullification(long view, Block lock) {
        return new Nullification(
                List.of(new Signed<>(new Nullify(1, view, lock.header().rank()), 1, UNSIGNED)), notarization(lock));
    }

    static Commit result(Block block, @Nullable Committee next) {
        return new Commit(1, block.height(), 1, block.hash(), Hash.ZERO, Hash.ZERO, Hash.ZERO, next);
    }

    static Committee committeeWith(PublicKey key) {
        var members = new ArrayList<>(Batches.committee(4).members());
        members.set(0, new Member("core-0", 0, "B0", key));
        return new Committee(1, 1, members);
    }
}
