package meridian.client.core.write;

import static meridian.client.GatewayState.OPENING;
import static meridian.client.GatewayState.WRITING;

import java.lang.System.Logger.Level;
import java.util.Collection;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Predicate;
import meridian.client.GatewayState;
import meridian.client.OfferedNames;
import meridian.client.Reasons;
import meridian.client.WindowFacts;
import meridian.client.core.port.Environment;
import meridian.client.core.port.GatewayStore.DamagedIndexException;
import meridian.client.core.trust.Certificates;
import meridian.client.core.trust.Fitness;
import meridian.client.core.trust.Floor;
import meridian.client.core.trust.Nodes;
import meridian.client.core.trust.ProvenBatches;
import meridian.client.core.trust.Queries;
import meridian.client.core.trust.RulesInForce;
import meridian.client.core.write.Phase.Ended;
import meridian.client.core.write.Phase.Following;
import meridian.client.core.write.Phase.Opening;
import meridian.client.core.write.Phase.Preparing;
import meridian.client.core.write.Phase.Writing;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.chain.ChainHead;
import meridian.protocol.committee.Peer;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.message.Finding.Chain.Link;
import meridian.protocol.operation.Operation;
import meridian.protocol.proof.Anchor;
import meridian.protocol.proof.BatchProof;
import meridian.protocol.proof.BatchResult;
import meridian.protocol.proof.RulesStamp;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Commit;
import org.jspecify.annotations.Nullable;

/// Whether this gateway may write, and all that follows from it.
///
/// It writes only while the last opening on the chain is its own and the index holds everything before that. Every
/// later batch on the chain is then one that it signed, so it knows every id.
///
/// An opening names the one before it, so of two gateways that would follow the same writer, one does. The other gives
/// way, unless it was told to take over.
public final class Tenure implements BankChain.Listener {
    private static final System.Logger LOG = System.getLogger(Tenure.class.getName());

    public interface Listener {
        /// Comes before the state changes.
        void lifeEnded();

        void stateChanged();

        /// It may not be able to write for a long time. Comes before [#lifeEnded].
        void losesIndex();

        /// An opening is about to be sent.
        void opens();

        /// More of the chain is known.
        void advanced();

        /// A submission for whichever gateway writes.
        void forward(Submission submission);

        void forked(Certificate<Commit> one, Certificate<Commit> other);

        void failed(Throwable cause);
    }

    private final Environment environment;
    private final LetterSigner letters;
    private final Inbox inbox;
    private final Nodes nodes;
    private final Certificates certificates;
    private final ProvenBatches proven;
    private final Listener listener;
    private final Floor floor;
    private final Fitness fitness;
    private final Writes writes;
    private final BankChain chain;
    private final Horizon horizon;
    private final KnownIds ids;
    private final WindowWatch window;

    private final Retired retired = new Retired();
    private final OfferedNames offered = new OfferedNames();

    private Signer signer;
    private Phase phase;
    private Outbox outbox;

    private boolean knowsOfAnother;
    private long branch = BatchHeader.NO_BRANCH;
    private long openedOn = BatchHeader.NO_BRANCH;

    public Tenure(
            Environment environment,
            Signer signer,
            Inbox inbox,
            Nodes nodes,
            Certificates certificates,
            Floor floor,
            Fitness fitness,
            Queries queries,
            ProvenBatches proven,
            Listener listener) {
        this.environment = environment;
        this.letters = new LetterSigner(environment);
        this.signer = signer;
        this.inbox = inbox;
        this.nodes = nodes;
        this.certificates = certificates;
        this.proven = proven;
        this.listener = listener;
        this.floor = floor;
        this.fitness = fitness;
        writes = new Writes(environment, this, nodes, certificates, floor, fitness, listener::forward);
        chain = new BankChain(environment, queries, certificates.restartHeight(), this);
        horizon = new Horizon(environment, certificates);
        ids = new KnownIds(environment, this, fitness, retired);
        window = new WindowWatch(environment.loop());
        outbox = new Outbox(environment, inbox, nodes, signer);
        phase = firstPhase();
    }

    /// Any thread may call it.
    public OfferedNames offered() {
        return offered;
    }

    public GatewayState state() {
        return phase.state();
    }

    public BankChain chain() {
        return chain;
    }

    public Horizon horizon() {
        return horizon;
    }

    public KnownIds ids() {
        return ids;
    }

    /// By the ledger's last time that this gateway knows of, so never too little.
    long leftMs(long deadlineMs) {
        return deadlineMs == Operation.NO_DEADLINE ? Long.MAX_VALUE : deadlineMs - certificates.timeMillis();
    }

    public WindowWatch window() {
        return window;
    }

    /// Takes a proof of the bank's head, whose chain has this length.
    ///
    /// @param facts null before version 5 of the rules
    public void proved(long batches, @Nullable WindowFacts facts, long askedNanos) {
        if (facts != null) window.proved(facts, askedNanos, Math.max(facts.height(), certificates.height()));
        outbox.credits().countedThrough(batches);
        writes.readmitWithheld();
    }

    public RulesInForce rules() {
        return fitness.rules();
    }

    /// Takes the stamp of a proven state, which is null before version 5 of the rules.
    public void sawRules(@Nullable RulesStamp stamp, long height) {
        boolean couldOpen = rules().allowOpening();
        rules().inState(stamp, height);
        yieldToUnknownRules();
        if (!couldOpen) openIfReady();
    }

    /// Under such rules it signs not even what it has admitted, and leaves the writing to a gateway that knows them.
    public void yieldToUnknownRules() {
        if (rules().areUnknown() && isLive() && !(phase instanceof Following)) enter(new Following(false));
    }

    /// Whether checked transfers wait for a proof of the window that is recent, and from after this life's opening.
    public boolean lacksWindow() {
        if (!writes.withholds()) return false;
        WindowFacts facts = window.facts();
        return facts == null || !outbox.credits().beginsBy(facts);
    }

    public Outbox outbox() {
        return outbox;
    }

    public PublicKey paymentKey() {
        return signer.key();
    }

    public boolean isLive() {
        return !(phase instanceof Ended);
    }

    public Writes writes() {
        return writes;
    }

    /// This life's, once it has been sent.
    public @Nullable Hash opening() {
        return switch (phase) {
            case Opening sent -> sent.opening();
            case Writing writing -> writing.opening();
            case Preparing _, Following _, Ended _ -> null;
        };
    }

    /// Whether it leaves the writing to another gateway, if there is one.
    public boolean seeksWriter() {
        return phase instanceof Following || (phase instanceof Preparing && !insists());
    }

    /// With the payment key: see [LetterSigner].
    public <T> void sign(BiFunction<SigningDomain, Signer, T> signing, Consumer<T> then) {
        letters.sign(signer, signing, then);
    }

    /// Whether the ledger has shown another gateway's work, which this one has yet to fetch.
    boolean mayBeSuperseded() {
        return phase instanceof Writing writing && writing.isDoubted();
    }

    /// A gateway that starts first gives the nodes a moment to tell it of any restart ceremony.
    public boolean trustsIndex() {
        return chain.isTrusted() && (certificates.height() > 0 || fitness.lacksQuorum());
    }

    /// Another gateway of the bank has shown itself.
    public void metAnother() {
        knowsOfAnother = true;
    }

    /// Whether it writes and has had no sign of another gateway, which proves nothing.
    boolean seemsAlone() {
        return phase instanceof Writing
                && !mayBeSuperseded()
                && !knowsOfAnother
                && !environment.settings().spare();
    }

    /// Whether it has all that it needs to follow the chain's last writer.
    public boolean canTakeOver() {
        return rules().allowOpening() && chain.isNearlyCurrent() && !chain.isIndexStalled() && horizon.isKnown();
    }

    /// Repeats the early answers of its earlier lives, while no opening can bring them into the index.
    void replayRetired(Submission submission) {
        if (!fitness.hasQuorum()) retired.replay(submission);
    }

    /// Whether [#ids] knows every id on the chain up to this head.
    public boolean knowsAllUpTo(ChainHead head) {
        return phase instanceof Writing && (head.sequence() <= chain.length() || outbox.inFlight(head.batch()) != null);
    }

    /// Begins a new life. A writer does so too: its opening voids that of any takeover which was given up half done.
    public void takeOver() {
        if (!isLive()) return;
        if (!isOpening()) enter(new Preparing(true));
        else phase = phase instanceof Opening sent ? new Opening(sent.opening(), true) : new Preparing(true);
        advanced();
    }

    /// Takes over from a writer that has failed, and says whether it was ready to.
    public boolean succeed(Hash failedOpening) {
        boolean isReady = canTakeOver() && chain.marker().head().opening().equals(failedOpening);
        if (!isReady || nodes.areMembersConnecting() || fitness.barTo(signer.key()) != null) return false;
        if (!isOpening()) enter(new Preparing(false));
        open();
        return true;
    }

    /// Openings name this branch from now on. One that is under way on another can no longer apply, and is replaced.
    public void openOn(long proven) {
        if (proven == branch) return;
        branch = proven;
        if (!(phase instanceof Opening)) return;
        enter(new Preparing(insists()));
        open();
    }

    /// The branch that this life's opening names. No batch of this life applies on another.
    public long openedOn() {
        return openedOn;
    }

    /// A writer has answered, and takes this gateway's calls on a new line.
    public void foundWriter() {
        if (!seeksWriter()) return;
        if (isOpening()) enter(new Following(false));
        writes.readmitWaiting();
    }

    /// A writer begins a new life, which settles every batch of the old key. Its callers keep waiting.
    public void useKey(Signer next) {
        if (next.key().equals(signer.key())) return;
        signer = next;
        if (isOpening() || phase instanceof Writing) enter(new Preparing(!seeksWriter()));
        if (isLive()) advanced();
    }

    public void end(GatewayState last) {
        if (state() == last || state() == GatewayState.STOPPED) return;
        enter(new Ended(last));
        writes.callers().leaveAllPending(Reasons.STOPPED);
    }

    /// A restart ceremony has ended an epoch at this height, and may have voided any result that this life holds.
    public void restarted(long lastHeight) {
        if (state() == GatewayState.STOPPED) return;
        proven.clear();
        window.restarted();
        chain.restarted(lastHeight);
        if (opening() != null) enter(new Preparing(insists()));
        retired.doubt();
    }

    /// Starts afresh once a halt is lifted.
    public void resume() {
        if (state() == GatewayState.HALTED) enter(firstPhase());
    }

    public void tick() {
        if (!isLive()) return;
        if (fitness.followKey(signer.isAvailable())) writes.readmitWaiting();
        window.tick(certificates.height());
        outbox.tick(writes.callers());
        if (outbox.resendIfStalled()) chain.probe();
        openIfReady();
        // A writer's chain is usually a moment behind some certificate, and pushes are about to mend that.
        // They bring nothing that another gateway has written.
        if (state() != WRITING || outbox.oldest() == null || mayBeSuperseded()) chain.catchUp();
        if (!isOpening()) chain.complete();
        outbox.ids().trim();
        writes.tick();
        fitness.tick(state(), chain.length(), outbox.oldest() != null || chain.length() < chain.knownLength());
    }

    /// These members have just connected, or joined the committee.
    public void resendTo(Collection<Peer.Node> members) {
        outbox.resendTo(members);
        openIfReady();
    }

    /// Takes what a member claims is in a certified block.
    void pushed(Certificate<Commit> certificate, List<BatchProof> proofs) {
        take(Anchor.of(certificate), proofs, proof -> proof.isIn(certificate.statement()));
    }

    /// Takes results that are known to be in the anchor's commit.
    public void confirmed(Anchor anchor, List<BatchProof> proofs) {
        take(anchor, proofs, _ -> true);
    }

    private void take(Anchor anchor, List<BatchProof> proofs, Predicate<BatchProof> isIn) {
        for (BatchProof proof : proofs) {
            BatchResult result = proof.result();
            if (!isLive() || result.sequence() <= chain.length() || !result.isApplied()) continue;
            Parcel parcel = outbox.inFlight(result.batch());
            boolean news = parcel == null ? result.sequence() > chain.knownLength() : parcel.result() == null;
            if (!news || result.bank() != environment.bank() || !isIn.test(proof)) continue;
            chain.sawLength(result.sequence());
            floor.give(result.height());
            if (parcel == null) {
                doubt();
                chain.probe();
            } else {
                proven.add(parcel.batch(), proof, anchor);
                parcel.certified(new Link(parcel.batch(), result, proof.outcomes()), writes.callers());
                land(anchor.certificate());
            }
        }
        outbox.flush();
    }

    @Override
    public boolean isOpening() {
        return state() == OPENING;
    }

    @Override
    public void pulled(Link link, Certificate<Commit> certificate) {
        if (!isLive()) return;
        floor.give(link.result().height());
        Parcel parcel = outbox.inFlight(link.batch().hash());
        if (parcel != null) {

            parcel.certified(link, writes.callers());
            land(certificate);
            return;
        }
        Parcel earlier = retired.remove(link.batch().hash());
        if (earlier != null) earlier.certified(link, writes.callers());
        chain.append(link, certificate, false, () -> {});
        boolean isOpening = link.batch().header().isOpening();
        Hash opening = opening();
        boolean oursApplied = opening != null && outbox.inFlight(opening) == null;
        // Ours can no longer apply: an opening that names an older one, or batches whose places are taken.
        boolean isRivals = isOpening && earlier == null;
        if (opening != null && isRivals) metAnother();
        if (opening != null && isRivals && (oursApplied || !insists())) giveWay(oursApplied);
        else if (oursApplied || (opening != null && isOpening)) enter(new Preparing(true));
    }

    @Override
    public void sawHead(ChainHead head) {

        if (!head.opening().equals(opening())) doubt();
    }

    @Override
    public void advanced() {
        openIfReady();
        listener.advanced();
        outbox.flush();
    }

    @Override
    public void diverged(@Nullable Certificate<Commit> ours, Certificate<Commit> theirs) {
        if (!isLive()) return;
        if (ours != null && certificates.epochs().isValid(ours)) listener.forked(ours, theirs);
        // So would its backups.
        else replaceIndex("it holds a chain that the ledger does not", chain::clear);
    }

    @Override
    public void indexFailed(Throwable cause) {
        if (!isLive()) return;
        if (cause instanceof DamagedIndexException) {
            listener.losesIndex();
            replaceIndex(String.valueOf(cause.getMessage()), chain::repair);
        } else {
            listener.failed(cause);
        }
    }

    private void replaceIndex(String why, Runnable replacing) {
        LOG.log(Level.WARNING, environment.bankName() + " rebuilds its index of ids: " + why);
        replacing.run();
        if (isOpening() || phase instanceof Writing) enter(new Preparing(insists()));
    }

    /// Members take a bank whose batches reach only some of them for a cheat, so it waits for those still connecting.
    private void openIfReady() {
        if (phase instanceof Preparing
                && insists()
                && chain.isCurrent()
                && horizon.isKnown()
                && !nodes.areMembersConnecting()) open();
    }

    private void open() {
        if (!signer.isAvailable() || !rules().allowOpening()) return;
        listener.opens();
        openedOn = branch;
        try {
            phase = new Opening(outbox.open(chain.marker().head().opening(), branch), insists());
        } catch (KeyUnavailableException _) {
            // It is still preparing, and tries again once the device is back.
        }
    }

    /// Moves certified batches from the outbox to the chain, in order. Their callers have been answered already.
    private void land(Certificate<Commit> certificate) {
        Outbox life = outbox;
        for (Parcel parcel = life.oldest(); parcel != null; parcel = life.oldest()) {
            Link link = parcel.result();
            if (link == null) return;
            if (!chain.isNext(link.result())) {
                chain.probe();
                return;
            }
            Parcel landed = parcel;
            life.landed();

            fitness.looked(parcel.signedNanos());
            chain.append(link, certificate, true, () -> indexed(life, landed));
            if (link.batch().header().isOpening()) life.opened(chain.marker().head());
            floor.ownBatchApplied(parcel.signedNanos(), link.result().height());
        }
    }

    private void indexed(Outbox life, Parcel parcel) {
        life.indexed(parcel);
        if (!parcel.batch().hash().equals(opening())) return;
        retired.clear();

        phase = new Writing(parcel.batch().hash(), false);
        listener.stateChanged();
        writes.readmitWaiting();
    }

    private void giveWay(boolean wasWriter) {
        enter(new Following(wasWriter));
        retired.clear();
        writes.readmitWaiting();
    }

    private Phase firstPhase() {
        return environment.settings().spare() ? new Following(false) : new Preparing(false);
    }

    private boolean insists() {
        return switch (phase) {
            case Preparing preparing -> preparing.insists();
            case Opening sent -> sent.insists();
            case Writing _, Following _, Ended _ -> false;
        };
    }

    private void doubt() {
        if (phase instanceof Writing writing) phase = new Writing(writing.opening(), true);
    }

    /// Ends the present life.
    private void enter(Phase next) {
        listener.lifeEnded();

        retired.addAll(outbox.abandon());
        outbox = new Outbox(environment, inbox, nodes, signer);
        writes.lifeEnded();
        phase = next;
        listener.stateChanged();
    }
}
