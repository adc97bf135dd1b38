package meridian.replica.catchup;

import static java.lang.System.Logger.Level.WARNING;

import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.message.FollowMessage.Trace;
import meridian.protocol.message.FollowMessage.WantTrace;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.replica.port.Disk;
import org.jspecify.annotations.Nullable;

/// Has peers prove that a fetched state descends from what this node has stored and signed, before it takes that state.
/// If none can, it waits. Only a member takes the state all the same once the ledger stands still, since the quorum
/// may need it. The question is then on disk, and is asked until it is answered. On the snapshot loop.
final class Lineage {
    private static final System.Logger LOG = System.getLogger(Lineage.class.getName());
    private static final String FOLDER = "lineage";
    private static final String FILE = "unproved";
    private static final String DRAFT = "draft";
    private static final int VERSION = 1;
    private static final int WAIT_PATIENCES = 4;

    /// Whether `own` is in the history of `later`.
    ///
    /// @param isStored false for a COMMIT that the node has only signed
    private record Question(Commit own, boolean isStored, Anchor later) implements Writable {
        WantTrace request() {
            return new WantTrace(own.height(), later.commit().height());
        }

        static Question read(Reader in) {
            return new Question(Commit.read(in), in.bool(), Anchor.read(in));
        }

        @Override
        public void write(Writer out) {
            out.put(own).bool(isStored).put(later);
        }
    }

    private record Asked(Peer.Node peer, Question question) {}

    private record Jump(Anchor to, Runnable proceed, long sinceNanos, Set<Asked> declined) {}

    private final Context context;
    private final Loop loop;
    private final Set<Question> open = new LinkedHashSet<>();
    private @Nullable Jump jump;
    private List<Peer.Node> introduced = List.of();
    private boolean isLoaded;
    private int turn;
    private long ledgerHeight;
    private long movedNanos;
    private long askedAllNanos;
    private boolean hasWarned;

    Lineage(Context context) {
        this.context = context;
        this.loop = context.follower().snapshots().loop();
        this.movedNanos = loop.nanoTime();
    }

    /// Asks the core and standby nodes of this later roster too, since the archives may all have joined meanwhile.
    void introduce(Roster roster) {
        introduced = roster.nodes().stream()
                .filter(node -> !node.isWatcher())
                .map(Node::peer)
                .toList();
    }

    /// Runs `proceed` unless the state turns out to be of another branch.
    ///
    /// @param signed the node's last COMMIT
    void beforeJump(Anchor to, @Nullable Commit signed, Runnable proceed) {
        load();
        Commit stored = context.status().certified();
        var newest = context.follower().blocks().holdings().newest();
        if (stored == null && newest != null) stored = newest.statement();
        boolean added = add(stored, true, to);
        if (signed != null && !signed.equals(stored)) added |= add(signed, false, to);
        if (added) save();
        jump = new Jump(to, proceed, loop.nanoTime(), new HashSet<>());
        askedAllNanos = loop.nanoTime();
        askForJump();
        proceedIfSettled();
    }

    /// @param certifiedHeight the highest that the node has seen a certificate for
    void tick(long certifiedHeight) {
        if (certifiedHeight != ledgerHeight) movedNanos = loop.nanoTime();
        ledgerHeight = certifiedHeight;
        load();
        // Those that declined may have got the blocks since.
        if (jump != null && isLongAgo(askedAllNanos)) {
            askedAllNanos = loop.nanoTime();
            jump.declined().clear();
        }
        askForJump();
        proceedIfSettled();
        List<Peer.Node> keepers = keepers();
        if (jump != null || open.isEmpty() || keepers.isEmpty()) return;
        turn++;
        Question next = List.copyOf(open).get(Math.floorMod(turn / keepers.size(), open.size()));
        context.send(keepers.get(Math.floorMod(turn, keepers.size())), next.request());
    }

    void onTrace(Peer.Node from, Trace answer) {
        Anchor.Earlier earlier = answer.earlier();
        for (Question question : List.copyOf(open)) {
            if (!question.request().equals(new WantTrace(answer.height(), answer.laterHeight()))) continue;
            if (earlier != null
                    && earlier.commit().height() == answer.height()
                    && earlier.proof().proves(earlier.commit(), question.later().commit())) {
                settle(question, earlier.commit());
            } else if (jump != null) {
                jump.declined().add(new Asked(from, question));
            }
        }
        proceedIfSettled();
    }

    /// A question that has shown a fork stays open, so that the node stops again after a restart.
    private void settle(Question question, Commit inHistory) {
        Commit own = question.own();
        // A COMMIT binds its signer only in its own epoch, and only until a restart has overruled that.
        boolean isExcused = !question.isStored() && inHistory.epoch() != own.epoch();
        boolean isOverruled = context.follower().epochs().wasRestartedSince(own.epoch());
        if (!inHistory.equals(own) && !isExcused && (question.isStored() || !isOverruled)) {
            jump = null;
            context.follower().misfit(own.height(), question.later().certificate(), own);
        } else {
            open.remove(question);
            save();
        }
    }

    private boolean add(@Nullable Commit own, boolean isStored, Anchor later) {
        return own != null
                && own.height() > 0
                && own.height() < later.commit().height()
                && open.add(new Question(own, isStored, later));
    }

    private void askForJump() {
        awaited().forEach(asked -> context.send(asked.peer(), asked.question().request()));
    }

    /// The answers that could still settle the jump.
    private List<Asked> awaited() {
        Jump current = jump;
        if (current == null) return List.of();
        return open.stream()
                .filter(question -> question.later().equals(current.to()))
                .flatMap(question -> keepers().stream().map(peer -> new Asked(peer, question)))
                .filter(asked -> !current.declined().contains(asked))
                .toList();
    }

    private void proceedIfSettled() {
        Jump current = jump;
        if (current == null) return;
        boolean isProved = open.stream().noneMatch(question -> question.later().equals(current.to()));
        boolean isInVain = isLongAgo(current.sinceNanos()) || awaited().isEmpty();
        boolean mayBeNeeded = context.isInOffice(context.self()) && isLongAgo(movedNanos);
        if (isProved || (isInVain && mayBeNeeded)) {
            jump = null;
            hasWarned = false;
            current.proceed().run();
        } else if (isLongAgo(current.sinceNanos()) && !hasWarned) {
            hasWarned = true;
            LOG.log(WARNING, "the fetched state waits until a node with the old blocks proves that it follows on them");
        }
    }

    private boolean isLongAgo(long nanos) {
        return loop.nanoTime() - nanos > WAIT_PATIENCES * context.patienceNanos();
    }

    private List<Peer.Node> keepers() {
        return context.sources(true).stream()
                .filter(peer -> context.mayHoldSeat(peer) || introduced.contains(peer))
                .toList();
    }

    private void load() {
        if (isLoaded) return;
        isLoaded = true;
        Disk folder = context.platform().disk().folder(FOLDER);
        if (!folder.list().contains(FILE)) return;
        try (Disk.File file = folder.open(FILE)) {
            var bytes = ByteBuffer.allocate(Math.toIntExact(file.size()));
            file.read(0, bytes);
            var in = new Reader(bytes.array());
            Hash checksum = Hash.read(in);
            MalformedException.require(in.u8() == VERSION, "unknown version");
            List<Question> stored = in.whole(rest -> rest.list(Integer.MAX_VALUE, Question::read));
            MalformedException.require(checksum.equals(Merkle.leaf(encode(stored))), "its checksum is wrong");
            open.addAll(stored);
        } catch (MalformedException e) {
            LOG.log(WARNING, "passing over the damaged file " + FOLDER + "/" + FILE + ": " + e.getMessage());
        }
    }

    private void save() {
        byte[] content = encode(List.copyOf(open));
        Disk folder = context.platform().disk().folder(FOLDER);
        try (Disk.File file = folder.open(DRAFT)) {
            file.truncate(0);
            file.write(
                    0,
                    ByteBuffer.wrap(
                            new Writer().put(Merkle.leaf(content)).raw(content).toBytes()));
            file.sync();
        }
        folder.rename(DRAFT, FILE);
        folder.sync();
    }

    private static byte[] encode(List<Question> questions) {
        return new Writer().u8(VERSION).list(questions).toBytes();
    }
}
