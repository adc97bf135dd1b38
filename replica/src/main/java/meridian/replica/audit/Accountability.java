package meridian.replica.audit;

import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Optional;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import meridian.protocol.act.Act;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.Fork;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.evidence.Misbehaviour;
import meridian.protocol.evidence.Records;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.message.Message;
import meridian.protocol.port.Loop;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BlockResults;
import meridian.protocol.proof.EpochChain;
import meridian.protocol.proof.HistoryProof;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.witness.CaseFile;
import meridian.protocol.witness.Host;
import meridian.protocol.witness.Witness;
import meridian.protocol.witness.WitnessSettings;
import meridian.replica.follower.Divergence;
import meridian.replica.ledger.ExecutedBlock;
import meridian.replica.ledger.Parallel;
import meridian.replica.port.Part;
import meridian.replica.port.Platform;
import meridian.replica.storage.EpochLog;
import meridian.replica.storage.StoredBlock;
import org.jspecify.annotations.Nullable;

/// The part of every node that holds members to account. It runs a [Witness] on a loop of its own, keeps what that
/// proves, and acts on it. A watcher's also checks every batch signature. The public methods may be called from any
/// thread.
public final class Accountability implements Part {
    private static final System.Logger LOG = System.getLogger(Accountability.class.getName());
    private static final Duration OFFER_PERIOD = Duration.ofMillis(500);

    /// About 10 ms of work. Bytes are no guide, since a small bank signs each transfer by itself.
    private static final int SIGNATURES_WORTH_SHARING = 256;

    /// What the rest of the replica does for this part. Each may be called from any thread.
    public interface Surroundings {
        /// The holder of this key must not be followed as a leader.
        void distrust(PublicKey votingKey);

        /// Sign nothing while there is a reason.
        void halt(@Nullable String reason);

        /// Offers an act to the members, unless it would be refused.
        void offer(Bytes act);

        /// Runs the reader, on some other loop, with the blocks from `height` on. It gets null for one that is not
        /// held.
        void withStored(long height, Consumer<LongFunction<@Nullable StoredBlock>> reader);

        /// What the node keeps beside its block log. Any loop may read it.
        default Records records() {
            return Records.NONE;
        }

        /// Like [#withStored], for results alone, which cost far less to read.
        void withResults(long height, Consumer<LongFunction<Optional<BlockResults>>> reader);
    }

    private final String self;
    private final Surroundings around;
    private final Loop loop;
    private final CaseFiles files;
    private final MinuteBook minutes;
    private final Alarms alarms;
    private final Witness witness;
    private final Platform platform;

    private volatile List<Charge> charges;
    private volatile @Nullable String halt;
    private volatile EpochChain epochs;
    private volatile Roster roster;
    private volatile @Nullable Commit checked;

    /// Reads the node's proofs from its disk, and calls `around` at once if they halt it.
    public Accountability(
            Platform platform,
            Genesis genesis,
            SignatureScheme scheme,
            String self,
            WitnessSettings settings,
            Surroundings around) {
        this.platform = platform;
        this.self = self;
        this.around = around;
        loop = platform.loop("evidence");
        roster = genesis.roster();
        files = new CaseFiles(platform.disk());
        minutes = new MinuteBook(platform);
        charges = List.copyOf(files.charges());
        List<LedgerFork> forks = files.forks();
        epochs = EpochChain.of(genesis, scheme);
        // The cheats may have been replaced since, and a fork settled.
        if (!charges.isEmpty() || !forks.isEmpty()) epochs = EpochLog.read(platform.disk(), epochs, platform.random());
        alarms = new Alarms(files);
        witness = new Witness(
                loop,
                platform.network(),
                settings,
                platform.random().nextLong(),
                epochs,
                new CaseFile(charges, forks),
                new Findings());
    }

    @Override
    public void start() {
        charges.forEach(charge -> around.distrust(charge.culprit().votingKey()));
        witness.follow(epochs, Audience.of(self, roster));
        witness.start();
        loop.every(OFFER_PERIOD, () -> charges.forEach(this::prosecute));
    }

    /// The witness hears of messages through [#admit], before any part does.
    @Override
    public void receive(Peer from, Message message) {}

    /// Shows the witness a message, and says whether the rest of the replica may act on it.
    public boolean admit(Peer from, Message message) {
        return witness.admit(from, message);
    }

    @Override
    public void connected(Peer peer) {
        witness.connected(peer);
    }

    @Override
    public void disconnected(Peer peer) {
        witness.disconnected(peer);
    }

    /// The state was loaded or replaced. This and the next three are called on the execution loop.
    public void restored(Commit commit, Roster now, EpochChain chain) {
        roster = now;
        epochs = chain;
        loop.post(() -> alarms.follow(chain));
        witness.follow(chain, Audience.of(self, now));
        witness.settled(commit);
    }

    public void executed(ExecutedBlock block) {
        witness.settled(block.commit(), block.block().header().view());
        if (!block.roster().equals(roster)) {
            roster = block.roster();
            witness.follow(epochs, Audience.of(self, roster));
        }
        if (roster.roleOf(self) == Role.WATCHER) checked = block.commit();
    }

    /// On a watcher, checks the batch signatures of certified blocks, on the caller's thread. That and any alarm
    /// come before they are executed or stored, so no restart finds a block that is unchecked or a fault forgotten.
    public void inspect(List<StoredBlock> blocks) {
        Role role = roster.roleOf(self);
        // A node that joined after the genesis may learn that it is a watcher from one of these blocks.
        if (role != null && role != Role.WATCHER) return;
        EpochChain chain = epochs;
        var found = new ConcurrentLinkedQueue<Alarm>();
        int signatures = blocks.stream()
                .mapToInt(stored -> stored.block().batches().size())
                .sum();
        Parallel cores = signatures < SIGNATURES_WORTH_SHARING ? Parallel.ONE_THREAD : platform::parallel;
        cores.run(blocks.size(), index -> {
            StoredBlock stored = blocks.get(index);
            Faults.ofSignatures(stored.block(), chain.domain())
                    .ifPresent(fault -> found.add(Alarm.of(stored.height(), fault, stored.certificate(), chain)));
        });
        found.forEach(this::raise);
    }

    public void follow(EpochChain chain) {
        if (chain.epoch() == epochs.epoch()) return;
        epochs = chain;
        loop.post(() -> alarms.follow(chain));
        witness.follow(chain, Audience.of(self, roster));
    }

    /// Execution gave another result than a quorum has certified.
    public void diverged(Divergence divergence) {
        Commit own = divergence.own();
        Certificate<Commit> certificate = divergence.certificate();
        if (own != null && certificate != null) witness.recalled(own, certificate);
        String fault =
                own != null && certificate != null && certificate.statement().height() == own.height()
                        ? Faults.ofResult(own, certificate.statement())
                        : "executing the blocks up to it gives another result";
        loop.post(() ->
                raise(Alarm.of(divergence.height(), fault, certificate, epochs).ofRivalIn(divergence.forkEpoch())));
    }

    public void accuse(Misbehaviour proof) {
        witness.accuse(proof);
    }

    public AuditReport report() {
        return new AuditReport(charges, epochs, halt, alarms.current(), checked);
    }

    /// Offered until the bank is barred. Any member orders it, so one honest holder of the proof is enough.
    private void prosecute(Charge charge) {
        if (halt != null) return;
        around.offer(new Act.Conviction(charge.culprit().votingKey(), charge.proof()).toBytes());
    }

    private void raise(Alarm alarm) {
        alarms.raise(alarm, epochs);
    }

    private final class Findings implements Host {
        @Override
        public void proved(Charge charge) {
            around.distrust(charge.culprit().votingKey());
            files.store(charge);
            charges = Stream.concat(charges.stream(), Stream.of(charge)).toList();
            LOG.log(Level.WARNING, charge.describe());
            prosecute(charge);
        }

        @Override
        public void forked(LedgerFork fork) {
            files.store(fork);
        }

        @Override
        public void halted(@Nullable String reason) {
            halt = reason;
            around.halt(reason);
            if (reason == null) LOG.log(Level.INFO, "the halt has ended, since that committee has been replaced");
            else LOG.log(Level.ERROR, "halting: " + reason);
        }

        @Override
        public void contradicted(Certificate<Commit> certificate, Commit own) {
            Commit rival = certificate.statement();
            raise(Alarm.of(own.height(), Faults.ofResult(own, rival), certificate, epochs)
                    .ofRivalIn(rival.epoch()));
        }

        @Override
        public void recall(long height, Runnable done) {
            around.withStored(height, stored -> {
                StoredBlock block = stored.apply(height);
                if (block != null) witness.recalled(block.commit(), block.certificate());
                done.run();
            });
        }

        @Override
        public boolean keepsMinutes() {
            return true;
        }

        @Override
        public void keepMinutes(byte[] page) {
            minutes.keep(page);
        }

        @Override
        public void withEarlierMinutes(Consumer<List<byte[]>> reader) {
            minutes.withEarlier(reader);
        }

        @Override
        public void keepVotes(Page page, List<Signed<Vote>> votes) {
            files.store(page, votes);
        }

        @Override
        public List<Signed<Vote>> votesOn(Page page) {
            return files.votesOn(page);
        }

        @Override
        public void descent(long height, long laterHeight, Consumer<@Nullable Fork> answer) {
            withRecords(height, (_, log) -> answer.accept(Fork.of(height, laterHeight, log)));
        }

        @Override
        public void withRecords(long height, BiConsumer<Records, LongFunction<@Nullable BlockHeader>> reader) {
            around.withStored(
                    height,
                    stored -> reader.accept(
                            around.records(),
                            at -> Optional.ofNullable(stored.apply(at))
                                    .map(held -> held.block().header())
                                    .orElse(null)));
        }

        @Override
        public void trace(long height, long laterHeight, Consumer<Anchor.@Nullable Earlier> answer) {
            around.withResults(height, stored -> {
                LongFunction<BlockResults> results = at -> stored.apply(at).orElseThrow();
                try {
                    answer.accept(new Anchor.Earlier(
                            results.apply(height).commit(), HistoryProof.build(height, laterHeight, results)));
                } catch (NoSuchElementException notHeld) {
                    LOG.log(Level.DEBUG, "cannot trace height " + height + " yet");
                    answer.accept(null);
                }
            });
        }
    }
}
