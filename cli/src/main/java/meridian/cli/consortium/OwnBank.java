package meridian.cli.consortium;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.protocol.act.Act;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.crypto.Ed25519;
import meridian.protocol.crypto.KeyUnavailableException;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;

/// A bank whose private keys are in this folder.
///
/// @param folder has its other keys
public record OwnBank(Cluster cluster, String name, SigningDomain domain, Path folder, Path governanceKey) {
    private static final Duration LIFE_OF_OWN_ACT = Duration.ofHours(1);

    public OwnBank(Cluster cluster, String name, SigningDomain domain) {
        this(
                cluster,
                name,
                domain,
                cluster.dir().resolve(Cluster.BANKS, name),
                cluster.dir().resolve(Cluster.BANKS, name, "governance.key"));
    }

    public static OwnBank of(Cluster cluster, String written) throws IOException {
        String name = cluster.ownBank(written);
        if (cluster.gatewayOf(name).isEmpty())
            throw new CommandFailure(cluster.dir() + " does not hold the keys of " + name);
        return new OwnBank(cluster, name, cluster.genesis().domain(Ed25519.SCHEME));
    }

    /// The bank that is named, or else the folder's only one.
    static OwnBank in(Cluster cluster, @Nullable String name) throws IOException {
        if (name != null) return of(cluster, name);
        if (cluster.gateways().size() != 1)
            throw new CommandFailure(cluster.dir() + " holds several banks; name one with --bank");
        return of(cluster, cluster.gateways().getFirst().bank());
    }

    static OwnBank owning(Cluster cluster, String node) throws IOException {
        return of(cluster, cluster.node(node).bank());
    }

    /// Whether its gateways and nodes are in another folder.
    boolean isOffline() {
        return cluster.processes().isEmpty();
    }

    /// Only a folder that can see the ledger knows whether a key from `rotate-key governance --out` is in force.
    void noteKeyThatWaits() throws IOException {
        if (!new ChangingKey(governanceKey).hasNext()) return;
        Terminal.note("This signs with the old governance key. If the new one is in force, it does not count: run"
                + " 'meridian bank rotate-key governance --enacted' first");
    }

    Path keyFile(Change.KeyKind kind) {
        return kind == Change.KeyKind.GOVERNANCE ? governanceKey : folder.resolve(Json.nameOf(kind) + ".key");
    }

    public Entry gateway() {
        return cluster.gatewayOf(name).orElseThrow();
    }

    /// The writer, and then its spares.
    public List<Entry> gateways() {
        return cluster.gatewaysOf(name);
    }

    public List<Entry> nodes() {
        return cluster.nodes().stream().filter(node -> node.bank().equals(name)).toList();
    }

    public Approval approve(Signable subject) {
        return Approval.of(subject, name, KeyFile.read(keyFile(Change.KeyKind.GOVERNANCE)), domain);
    }

    List<Signature> approveEach(List<Proposal> proposals) {
        Signer key = KeyFile.read(governanceKey);
        return proposals.stream()
                .map(proposal -> Approval.of(proposal, name, key, domain).signature())
                .toList();
    }

    /// Under the key that this roster names, if that is one which the bank has since replaced and still keeps.
    public Approval approve(Signable subject, Roster roster) {
        return replacedKeyIn(roster)
                .map(key -> Approval.of(subject, name, key, domain))
                .orElseGet(() -> approve(subject));
    }

    /// Under its present key, and each replaced one that can still sign. That may have been in a device which is gone.
    public List<Approval> approveWithEveryKey(Signable subject) {
        var approvals = new ArrayList<Approval>();
        for (Signer key : governanceKeys()) {
            try {
                approvals.add(Approval.of(subject, name, key, domain));
            } catch (KeyUnavailableException gone) {
                if (approvals.isEmpty()) throw gone;
                Terminal.note("Not signed with the replaced key " + key.key() + ": " + gone.getMessage());
            }
        }
        return approvals;
    }

    public boolean hasPresentKeyIn(Roster roster) {
        Bank listed = roster.bankNamed(name);
        return listed != null && governanceKeys().getFirst().key().equals(listed.governanceKey());
    }

    public boolean hasReplacedKeyOf(Roster roster) {
        return replacedKeyIn(roster).isPresent();
    }

    private Optional<Signer> replacedKeyIn(Roster roster) {
        Bank listed = roster.bankNamed(name);
        return governanceKeys().stream()
                .skip(1)
                .filter(key -> listed != null && key.key().equals(listed.governanceKey()))
                .findFirst();
    }

    private List<Signer> governanceKeys() {
        return KeyFile.readAll(keyFile(Change.KeyKind.GOVERNANCE));
    }

    /// Whether the file of this kind holds a key that the roster lacks. One that is kept elsewhere cannot be told.
    public boolean holdsKeyOutOfForce(Change.KeyKind kind, Roster roster) {
        return roster.bankNamed(name) != null
                && Files.isReadable(keyFile(kind))
                && !inForce(kind, roster).contains(KeyFile.read(keyFile(kind)).key());
    }

    List<PublicKey> inForce(Change.KeyKind kind, Roster roster) {
        Bank bank = roster.requireBank(name);
        return switch (kind) {
            case PAYMENT -> bank.paymentKeys();
            case GATEWAY -> bank.gatewayKeys();
            case GOVERNANCE -> List.of(bank.governanceKey());
            case TREASURY -> Stream.ofNullable(bank.treasuryKey()).toList();
        };
    }

    public boolean hasTreasuryKey() {
        return Files.exists(keyFile(Change.KeyKind.TREASURY));
    }

    /// The key that approves money entering or leaving. No server reads it.
    public Signer treasuryKey() {
        Path file = keyFile(Change.KeyKind.TREASURY);
        if (hasTreasuryKey()) return KeyFile.read(file);
        throw new CommandFailure(file + " is missing; if " + name
                + " has no treasury key, 'meridian bank rotate-key treasury' makes one");
    }

    /// Signs a change that this bank may make alone, and returns once it has taken effect.
    void enact(Change.Own change) throws IOException, InterruptedException {
        OwnNodes.enact(cluster, signed(change));
    }

    Act.Governance signed(Change.Own change) throws IOException {
        return signed(change, LIFE_OF_OWN_ACT);
    }

    Act.Governance signed(Change.Own change, Duration life) throws IOException {
        Proposal proposal = ProposalFile.propose(change, Expiry.after(life, Proposal.MAX_LIFE_OF_OWN_ACT, cluster));
        boolean isReplacement = change instanceof Change.AddKey added && added.kind() == Change.KeyKind.GOVERNANCE;
        if (!isReplacement) noteKeyThatWaits();
        // A restart may have put a replaced key back in force. It signs nothing but its replacement.
        Optional<Roster> roster = isReplacement ? KnownRoster.seen(cluster) : Optional.empty();
        return new Act.Governance(
                proposal, List.of(roster.isPresent() ? approve(proposal, roster.get()) : approve(proposal)));
    }
}
