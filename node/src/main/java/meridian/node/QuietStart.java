package meridian.node;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.node.hashing.VectorHashing;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Peer;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.replica.follower.Follower;
import meridian.replica.follower.FollowerListener;
import meridian.transport.network.TlsNetwork;

/// Keeps a restarted node from doing what no payment waits for, since after an outage the members and gateways that
/// share its host need the CPU. A member dials only members. Any other node dials nobody, and loads and warms up
/// nothing. Both answer whoever dials them.
///
/// A member ends this once the ledger has run for as long as it took to start. Another node ends it once more than f
/// core and standby nodes have dialled it, which those of a running ledger do at once. Both end it after [#LONGEST].
/// A member that finds another under a key that it does not know ends it at once, since it needs somebody's blocks.
/// So may one that is not in touch with a quorum after [#LONGEST_APART], which ends it then.
final class QuietStart {
    /// Service is owed within 10 s, and the proof of a cheat within 30 s even if the ledger stays down.
    static final Duration LONGEST = Duration.ofSeconds(12);

    /// Members may have moved or handed over in blocks that only other nodes can give. That looks just as if they had
    /// yet to start, so they get half of the 10 s for that.
    static final Duration LONGEST_APART = Duration.ofSeconds(5);

    private static final System.Logger LOG = System.getLogger(QuietStart.class.getName());
    private static final Duration POLL = Duration.ofMillis(50);

    private final Peer.Node self;
    private final long startMillis;
    private final Supplier<List<Committee>> committees;
    private final Supplier<Set<Peer.Node>> callers;
    private final Runnable whenWanted;
    private volatile Duration length = LONGEST;
    private volatile boolean isOver;
    private boolean isWanted;
    private Supplier<Map<String, String>> problems = Map::of;

    /// @param committees those that may be in office. Inside a swap there are two
    /// @param callers the core and standby nodes that have dialled in
    /// @param whenWanted runs once, when this node has a seat or its quiet is over
    QuietStart(
            Peer.Node self,
            long startMillis,
            Supplier<List<Committee>> committees,
            Supplier<Set<Peer.Node>> callers,
            Runnable whenWanted) {
        this.self = self;
        this.startMillis = startMillis;
        this.committees = committees;
        this.callers = callers;
        this.whenWanted = whenWanted;
    }

    /// Call before the follower starts.
    static void impose(Follower follower, Pinning pinning, TlsNetwork network, Loop loop) {
        Runnable load = follower.holdLoading();
        var quiet = new QuietStart(
                new Peer.Node(follower.name()),
                loop.wallMillis(),
                // Until the block log is open, the follower knows only the founders.
                () -> follower.blocks().isOpen()
                        ? List.of(pinning.committee(), follower.epochs().current())
                        : List.of(pinning.committee()),
                network::urgentCallers,
                () -> {
                    load.run();
                    VectorHashing.start();
                });
        long startNanos = loop.nanoTime();
        Supplier<Duration> elapsed = () -> Duration.ofNanos(loop.nanoTime() - startNanos);
        quiet.heed(network::problems);
        network.dialOnly(quiet::mayDial);
        follower.listen(new FollowerListener() {
            @Override
            public void certified(Certificate<Commit> certificate, EpochChain epochs) {
                if (!quiet.isOver) quiet.certified(certificate.statement().timeMillis(), elapsed.get());
            }

            @Override
            public void fetching(Commit commit, Roster roster) {
                quiet.needsOldBlocks();
            }
        });
        loop.post(() -> quiet.poll(loop, elapsed));
    }

    /// Takes the reasons why dials have failed, by node. Call it before the first look.
    void heed(Supplier<Map<String, String>> dialProblems) {
        problems = dialProblems;
    }

    /// Any thread.
    boolean mayDial(Peer.Node peer) {
        return isOver || (hasSeat(self) && hasSeat(peer));
    }

    /// A new block is not yet service: the gateways have to open and pay, on a host that is as slow as it has been.
    void certified(long ledgerMillis, Duration elapsed) {
        Duration twice = elapsed.multipliedBy(2);
        if (ledgerMillis > startMillis && twice.compareTo(length) < 0) length = twice;
    }

    /// It fetches a state, and only an archive may be able to show that this follows on its own blocks. Any thread.
    void needsOldBlocks() {
        length = Duration.ZERO;
    }

    private void poll(Loop loop, Supplier<Duration> elapsed) {
        look(elapsed.get());
        if (!isOver) loop.after(POLL, () -> poll(loop, elapsed));
    }

    void look(Duration elapsed) {
        boolean hasSeat = hasSeat(self);
        boolean isCalled =
                !hasSeat && callers.get().size() > committees.get().getFirst().faults();
        boolean isOutOfDate = problems.get().values().stream().anyMatch(problem -> problem.startsWith("wrong_key"));
        boolean isApart = hasSeat
                && elapsed.compareTo(LONGEST_APART) >= 0
                && !committees.get().stream().allMatch(this::isInTouchWithAQuorum);
        if (isCalled || isOutOfDate || isApart || elapsed.compareTo(length) >= 0) {
            LOG.log(Level.INFO, "the quiet start is over");
            isOver = true;
        }
        if (isWanted || !(isOver || hasSeat)) return;
        isWanted = true;
        whenWanted.run();
    }

    private boolean isInTouchWithAQuorum(Committee committee) {
        Set<String> unreached = problems.get().keySet();
        long inTouch = Stream.concat(Stream.of(self), callers.get().stream())
                .map(Peer.Node::name)
                .filter(name -> committee.seatOf(name) != Committee.NO_SEAT && !unreached.contains(name))
                .distinct()
                .count();
        return inTouch >= committee.quorum();
    }

    private boolean hasSeat(Peer.Node node) {
        return committees.get().stream().anyMatch(committee -> committee.seatOf(node.name()) != Committee.NO_SEAT);
    }
}
