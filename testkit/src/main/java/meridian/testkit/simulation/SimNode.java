package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;
import static meridian.testkit.invariant.Promise.GATED;
import static meridian.testkit.invariant.Promise.NO_NEEDLESS_FENCE;
import static meridian.testkit.invariant.Promise.NO_NEEDLESS_STOP;

import java.time.Duration;
import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import meridian.protocol.chain.Batch;
import meridian.protocol.committee.Member;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.roster.Node;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.replica.Replica;
import meridian.replica.ReplicaConfig;
import meridian.replica.archive.FormerKeys;
import meridian.replica.follower.Departure;
import meridian.replica.follower.FollowerListener;
import meridian.replica.follower.FollowerSettings;
import meridian.replica.follower.Restored;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.membership.MembershipState;
import meridian.replica.port.Disk;
import meridian.replica.restart.Abstention;
import meridian.replica.restart.StoppedReplica;
import meridian.replica.signing.SigningRecord;
import meridian.testkit.adversary.Adversary;
import meridian.testkit.adversary.Hijack;
import meridian.testkit.invariant.DurableRecord;
import meridian.testkit.simulation.disk.SimBucket;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Costs;
import meridian.testkit.simulation.machine.MeteredSignatures;
import meridian.testkit.simulation.machine.Processor;
import meridian.testkit.simulation.machine.SimProcess;
import meridian.testkit.simulation.network.Endpoint;
import org.jspecify.annotations.Nullable;

/// A machine that runs the production replica, in whatever role the ledger gives it.
public final class SimNode extends Host {
    /// Opening a copy of the signing record is costly, so it is done for this share of the signatures.
    private static final double DURABILITY_CHECKS = 0.01;

    private final Node founded;
    private final Set<PublicKey> keys = new HashSet<>();
    private PublicKey identityKey;
    private Volume volume;
    private FollowerSettings followerSettings;
    private @Nullable SimBucket bucket;
    private @Nullable Replica replica;
    private @Nullable Hijack hijack;
    private @Nullable Volume hidden;
    private @Nullable Supplier<? extends Adversary> adversary;
    private boolean hasOpeningBalances = true;
    private boolean mayBeFenced;
    private Switch nextSwitch = Switch.FOURTH;
    private boolean isOfEarlierRelease;
    private @Nullable MembershipState membership;
    private long signedRestart = Abstention.NONE;
    private int fences;
    private long speculatedBlocks;
    private long undoneBlocks;
    private long height;

    SimNode(World world, String machineName, Node founded, int site, Volume volume) {
        super(world, machineName, site);
        this.founded = founded;
        this.volume = volume;
        this.followerSettings = world.tuning().follower();
        this.mayBeFenced = !machineName.equals(founded.name());
        this.identityKey = founded.identityKey();
        if (founded.votingKey() != null) keys.add(founded.votingKey());
        world.checker().onRelease(machineName, this::released);
    }

    /// Its name in the roster, which a copy shares with its original.
    public String identityName() {
        return founded.name();
    }

    public Peer.Node peer() {
        return founded.peer();
    }

    /// The last process's replica.
    public Replica replica() {
        return requireNonNull(replica, "the node has never been started");
    }

    /// The last height that this process has executed or loaded.
    public long height() {
        return height;
    }

    /// Whether it holds a seat and may sign.
    public boolean isVoting() {
        return isUp() && replica().orderingReport().term() != null;
    }

    /// Whether it runs with the voting key that the ledger knows it by.
    public boolean holdsKeyInForce() {
        Node known = world.checker().chain().roster().node(identityName());
        PublicKey held = isUp() ? replica().orderingReport().votingKey() : null;
        return known != null && held != null && held.equals(known.votingKey());
    }

    /// How many fresh voting keys it has made.
    public int fences() {
        return fences;
    }

    /// Those that it executed before they were final, in all its lives.
    public long speculatedBlocks() {
        return speculatedBlocks;
    }

    public long undoneBlocks() {
        return undoneBlocks;
    }

    /// For filling, slowing or copying it. Use [#damage] for damage, so that a fence is expected.
    public Volume disk() {
        return volume;
    }

    public FollowerSettings settings() {
        return followerSettings;
    }

    /// Takes effect at its next start.
    public void configure(FollowerSettings settings) {
        followerSettings = settings;
    }

    /// Where its sealed blocks go from its next start on. It outlives the node's disk.
    public void useBucket(@Nullable SimBucket other) {
        bucket = other;
    }

    public @Nullable SimBucket bucket() {
        return bucket;
    }

    private @Nullable ObjectStore objectStoreOf(SimProcess process) {
        return bucket == null ? null : bucket.clientOf(process);
    }

    /// Makes its work take time, on this many cores. Until then it is free.
    public void limitCores(double cores, Costs costs) {
        note(String.format(Locale.ROOT, "has %.2f cores", cores));
        machine.processor().limit(cores, costs);
    }

    /// Restarts it on this release or the earlier one, if it runs another. See [Release].
    public void changeRelease(boolean toEarlier) {
        if (toEarlier == isOfEarlierRelease) return;
        note(toEarlier ? "gets the earlier release" : "is upgraded");
        isOfEarlierRelease = toEarlier;
        if (isUp()) restart();
    }

    /// Gives it the release that this switch shuts out.
    public void beginBefore(Switch next) {
        nextSwitch = next;
        changeRelease(true);
    }

    public boolean isOfEarlierRelease() {
        return isOfEarlierRelease;
    }

    /// Whether its folder keeps the earlier release out.
    public boolean hasMarkedFolder() {
        return hasMarkOf(nextSwitch);
    }

    public boolean hasMarkOf(Switch passed) {
        return Release.isMarked(volume.disk(), passed);
    }

    /// Kills it and leaves it an empty disk.
    public void wipe() {
        restore(new Volume(machine.dice().fork()));
    }

    /// Like a node that joined later, it cannot replay from the genesis from now on, and must fetch a state.
    public void loseOpeningBalances() {
        hasOpeningBalances = false;
    }

    public void regainOpeningBalances() {
        hasOpeningBalances = true;
    }

    /// Kills it and puts back a copy of an image from [Volume#copy], voting key and all.
    public void restore(Volume image) {
        kill();
        note("gets another disk");
        expectFence();
        hidden = null;
        volume = image.copy();
        isOfEarlierRelease &= !hasMarkedFolder();
    }

    /// The same for a volume that was missing when the node was [wiped][#wipe], and now hides the folder of that start.
    public void mount(Volume image) {
        Volume below = volume;
        restore(image);
        hidden = below;
    }

    /// Flips a bit in one of the files whose path matches. Returns whether there was one.
    public boolean damage(Predicate<String> path) {
        note("has its disk damaged");
        expectFence();
        return volume.damage(path);
    }

    /// Lets it make a fresh voting key. Otherwise that fails the run, unless its disk was replaced or damaged.
    public void expectFence() {
        mayBeFenced = true;
    }

    /// Lets that many more writes, syncs and renames through, and dies in place of the next one.
    public void dieAfterDiskChanges(int allowed, boolean powerLost) {
        volume.interruptAfter(allowed, () -> {
            if (powerLost) cutPower();
            else kill();
            throw new SimProcess.Death();
        });
    }

    /// Kills it, and leaves beside its identity key that its bank has signed a restart of this epoch.
    public void abstain(long epoch) {
        kill();
        signedRestart = epoch;
    }

    /// Kills it, and runs a step of a restart ceremony on its disk. Time passes while that step waits.
    public <T> T whileStopped(Function<StoppedReplica, T> step) {
        kill();
        Founding founding = world.founding();
        var command = new SimProcess(machine, cause -> {
            throw NO_NEEDLESS_STOP.broken("a command on " + name() + " stopped: " + cause);
        });
        var platform = new SimPlatform(
                command,
                (_, _) -> {},
                volume.diskOf(command),
                null,
                objectStoreOf(command),
                machine.dice().fork());
        T result = step.apply(new StoppedReplica(
                identityName(), platform, founding.genesis, founding.scheme, this::openingBalances, this::await));
        command.kill();
        return result;
    }

    private <T> T await(CompletableFuture<T> work, String what) {
        world.await(World.PATIENCE, name() + " to " + what, work::isDone);
        return work.join();
    }

    private @Nullable OpeningBalances openingBalances() {
        return hasOpeningBalances ? world.founding().balances : null;
    }

    /// Makes it a liar, which counts towards f for good. The adversary is in charge until [#reform] or the next start.
    public void corrupt(Adversary now) {
        note("turns " + now.getClass().getSimpleName());
        distrust();
        now.steal(identitySigner());
        process().run(() -> requireNonNull(hijack).become(now));
    }

    /// The same for this and every later process, each with an adversary of its own.
    public void corruptForGood(Supplier<? extends Adversary> each) {
        adversary = each;
        corrupt(each.get());
    }

    public void reform() {
        adversary = null;
        if (hijack != null) hijack.become(null);
    }

    /// Counts it towards f for good, without changing what it does.
    public void distrust() {
        world.checker().distrust(identityName());
        world.network().distrust(this);
    }

    @Override
    Peer identity() {
        return peer();
    }

    @Override
    void launch(SimProcess life, Endpoint network) {
        Founding founding = world.founding();
        var seams = new Hijack(identityName(), founding.genesis, founding.scheme);
        var platform = seams.wrap(new SimPlatform(
                life,
                network,
                new Release(volume.diskOf(life), life, nextSwitch, isOfEarlierRelease, this::requireSwitchIsDue),
                hidden == null ? null : hidden.diskOf(life),
                objectStoreOf(life),
                machine.dice().fork()));
        SignatureScheme scheme =
                seams.wrap(new KeyWatch(new MeteredSignatures(founding.scheme, machine.processor()), this::loaded));
        var config = new ReplicaConfig(
                founding.genesis,
                scheme,
                identityName(),
                identitySigner(),
                this::openingBalances,
                world.tuning().ordering(),
                followerSettings,
                FormerKeys.NONE,
                signedRestart);
        height = 0;
        hijack = seams;
        var started = new Replica(platform, config);
        replica = started;
        started.follower().listen(new Results());
        if (adversary != null) {
            Adversary hostile = adversary.get();
            hostile.steal(config.identity());
            seams.become(hostile);
        }
        started.start();
        network.listen(seams.wrap(started));
    }

    /// The key that signs what it says about membership.
    public Signer identitySigner() {
        return world.founding().keyring.signerOf(identityKey);
    }

    /// Replaces the key in its file, and restarts it if it runs.
    public void useIdentityKey(PublicKey key) {
        identityKey = key;
        if (isUp()) restart();
    }

    Node founded() {
        return founded;
    }

    @Override
    boolean hasCauseToStop() {
        return volume.isFaulty()
                || !world.checker().trusts(identityName())
                || !world.checker().isWithinFaultModel();
    }

    /// The simulated disk cannot move a folder, so an abandoned branch is deleted.
    @Override
    boolean startsAgainAfter(String cause) {
        if (cause.equals(Release.TOO_OLD)) {
            changeRelease(false);
            world.scheduler().after(machine.dice().millis(50, 1000), this::start);
            return true;
        }
        if (!cause.equals(Departure.CAUSE)) return false;
        Disk data = volume.disk();
        for (String request : data.list()) {
            if (!request.startsWith(Departure.PENDING)) continue;
            for (String name : Departure.FOLDERS) {
                Disk folder = data.folder(name);
                folder.list().forEach(folder::delete);
                folder.sync();
            }
            data.delete(request);
            data.sync();
        }
        world.scheduler().after(Duration.ofMillis(100), this::start);
        return true;
    }

    @Override
    void ended(boolean powerLost) {
        if (powerLost) volume.losePower();
    }

    @Override
    Object program() {
        return replica();
    }

    @Override
    String report() {
        var ordering = replica().orderingReport();
        var term = ordering.term();
        return (world.checker().trusts(identityName()) ? "" : "liar, ") + (ordering.fenced() ? "fenced, " : "")
                + "height " + height
                + (term == null
                        ? ", not voting"
                        : ", epoch " + term.epoch() + ", view " + term.view() + ", certified "
                                + term.certifiedHeight());
    }

    /// It is about to mark its folder, after which it cannot go back.
    private void requireSwitchIsDue() {
        GATED.require(
                nextSwitch.isIn(world.checker().chain().membership())
                        || (membership != null && membership.switchesAt(height + 1)),
                () -> name() + " marks its folder at height " + height + ", before the switch");
    }

    private void loaded(PublicKey key) {
        if (!keys.add(key)) return;
        fences++;
        NO_NEEDLESS_FENCE.require(
                mayBeFenced || !world.checker().trusts(identityName()), () -> name() + " made a fresh voting key");
    }

    private void released(Member signer, Signed<?> signed) {
        if (!signer.name().equals(identityName())
                || mayBeFenced
                || !machine.dice().chance(DURABILITY_CHECKS)) return;
        DurableRecord.requireCovers(
                volume.durableCopyOf(SigningRecord.FOLDER),
                world.founding().domain,
                signer.votingKey(),
                signed,
                world.checker().certifiedHeight());
    }

    private final class Results implements FollowerListener {
        private long speculatedHeight;

        @Override
        public void restored(Restored restored) {
            speculatedHeight = 0;
            membership = restored.membership();
            reached(restored.commit());
        }

        @Override
        public void speculated(ExecutedBlock block) {
            speculatedBlocks++;
            speculatedHeight = block.height();
            charge(block);
        }

        @Override
        public void undone(long keptHeight, int blocks) {
            undoneBlocks += blocks;
            speculatedHeight = keptHeight;
        }

        @Override
        public void executed(ExecutedBlock block) {
            membership = block.membership();
            reached(block.commit());
            if (block.height() > speculatedHeight) charge(block);
        }

        private void charge(ExecutedBlock block) {
            Processor processor = machine.processor();
            long operations =
                    block.block().batches().stream().mapToLong(Batch::count).sum();
            processor.work(operations * processor.costs().operation());
        }

        private void reached(Commit commit) {
            height = commit.height();
            world.checker().reached(identityName(), commit);
        }
    }
}
