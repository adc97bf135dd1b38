package meridian.cli.consortium;

import java.io.IOException;
import java.net.ConnectException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.BankTokens;
import meridian.cli.cluster.Cluster;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.cluster.ClusterHttp;
import meridian.cli.cluster.Processes;
import meridian.gateway.GatewaySettings;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Scope;
import meridian.gateway.iso.SaltFile;
import meridian.protocol.act.Change;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signer;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Roster;
import meridian.transport.process.DurableFiles;
import meridian.transport.process.KeyFile;
import org.jspecify.annotations.Nullable;

/// Replaces a bank's payment, gateway, treasury or governance key.
final class KeyRotation {
    private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(30);

    private final OwnBank own;
    private final Cluster cluster;
    private final KeyPlace place;

    KeyRotation(OwnBank own, KeyPlace place) {
        this.place = place;
        this.own = own;
        this.cluster = own.cluster();
    }

    /// The old key stays in force until the gateways have finished all that they signed with it.
    ///
    /// @param keepsOld whether it stays in force even then, for a gateway that this folder does not know
    void rotate(Change.KeyKind kind, boolean keepsOld) throws IOException, InterruptedException {
        boolean isOnlyOne = isOnlyOne(kind);
        if (keepsOld && isOnlyOne) throw new CommandFailure("a bank has one key of that kind, so none can be kept");
        if (!keepsOld && !isOnlyOne) requireGatewaysToRead(kind);
        // A gateway reloads both of its keys or neither. So if both are out of force, neither can be replaced alone.
        Change.KeyKind other = partnerOf(kind);
        boolean takesOther = !isOnlyOne && own.holdsKeyOutOfForce(other, roster()) && isReadHere(other);
        if (takesOther) {
            if (!keepsOld) requireGatewaysToRead(other);
            Terminal.note("The " + Json.nameOf(other) + " key is not in force, so it is replaced too");
        }
        PublicKey otherKey = takesOther ? replace(other, keepsOld, new KeyPlace()) : null;
        PublicKey adopted = replace(kind, keepsOld, place);
        if (otherKey != null) finish(otherKey, other, keepsOld);
        if (!isOnlyOne) finish(adopted, kind, keepsOld);
    }

    /// A bank with no node would lose its way to the ledger with its only gateway key, and could not add another.
    void replaceIfOnlyWayIn(PublicKey doomed) throws IOException, InterruptedException {
        var kind = Change.KeyKind.GATEWAY;
        if (!OwnGateways.areTheOnlyWayFrom(cluster) || !inForce(kind).equals(List.of(doomed))) return;
        Terminal.note("That is the only gateway key, so a new one is made first. Give " + own.keyFile(kind)
                + " to any gateway that reads a copy");
        try {
            var _ = replace(kind, false, place);
            var _ = reloadGateways(kind);
        } catch (CommandFailure failure) {
            Terminal.note("It is revoked without one, since " + failure.getMessage());
        }
    }

    /// Makes the new key, and signs the act that adds it. Run again, it signs for the same key, unless the bank's nodes
    /// show that this has been revoked.
    void signInto(Carriage file, Change.KeyKind kind) throws IOException, InterruptedException {
        file.requireNewFile();
        var _ = KeyFile.read(own.governanceKey());
        var key = new ChangingKey(own.keyFile(kind));
        List<PublicKey> inForce = KnownRoster.current(cluster)
                .map(roster -> own.inForce(kind, roster))
                .orElse(List.of());
        if (key.hasNext() && inForce.contains(key.next().key()))
            throw new CommandFailure("the key in " + key.nextFile() + " is in force; take it up with --enacted");
        if (inForce.size() == Bank.MAX_KEYS_OF_A_KIND)
            throw new CommandFailure("two keys of that kind are in force; see 'meridian bank revoke-key'");
        if (key.hasNext() && isRetired(key.next().key())) key.abandon(key.next().key());
        file.carry(own, addition(kind, key.next(place)));
        Carriage.Sequel.announce(
                own.isOffline() && !isOnlyOne(kind)
                        ? "in the bank's folder, with " + key.nextFile() + " moved beside the key there, and"
                        : "again");
    }

    private boolean isRetired(PublicKey key) throws IOException, InterruptedException {
        if (own.isOffline() || cluster.nodes().isEmpty()) return false;
        try (var nodes = new OwnNodes(cluster)) {
            return nodes.tryNewest()
                    .filter(now -> now.state().hasRetired(own.name(), key))
                    .isPresent();
        }
    }

    /// Takes up the key of [#signInto]. The old one stays in force, since its revocation takes another act.
    void takeUp(Change.KeyKind kind) throws IOException, InterruptedException {
        var key = new ChangingKey(own.keyFile(kind));
        if (own.isOffline() && !isOnlyOne(kind))
            throw new CommandFailure("run this in the bank's folder, where its gateways read that key");
        // It may have stopped between the file and the gateways.
        boolean isAdopted = !key.hasNext();
        if (isAdopted && isOnlyOne(kind)) throw new CommandFailure("there is no " + key.nextFile() + " to take up");
        PublicKey fresh =
                isAdopted ? KeyFile.read(key.file()).key() : key.next().key();
        Optional<Roster> roster =
                Carriage.Sequel.require(own, shown -> own.inForce(kind, shown).contains(fresh));
        if (isAdopted) Terminal.note("There is no " + key.nextFile() + ", so " + key.file() + " stays as it is");
        List<PublicKey> others = roster.isPresent()
                ? own.inForce(kind, roster.get())
                : key.isLost() ? List.of() : List.of(KeyFile.read(key.file()).key());
        if (kind == Change.KeyKind.PAYMENT) SaltFile.keep(own.name(), key.file());
        if (!isAdopted) adopt(key, kind);
        if (kind == Change.KeyKind.PAYMENT) SaltFile.attach(own.name(), key.file());
        Terminal.out().println(key.file() + " holds the key " + fresh);
        if (isOnlyOne(kind)) return;
        Map<Entry, PublicKey> reloaded;
        try {
            reloaded = reloadGateways(kind);
        } catch (CommandFailure refusal) {
            // Without its gateway key and a node, a bank cannot read the roster that would tell.
            throw new CommandFailure(
                    refusal.getMessage() + ". A gateway takes up both of its keys or neither, so if the "
                            + Json.nameOf(partnerOf(kind)) + " key is out of force too, replace it in the same way",
                    refusal);
        }
        reloaded.forEach((gateway, inUse) -> {
            if (!inUse.equals(fresh))
                Terminal.note(gateway + " still uses the key " + inUse + ": give it a copy of " + key.file());
        });
        others.stream()
                .filter(old -> !old.equals(fresh))
                .forEach(old -> Terminal.note("Once every gateway has the new key, run 'meridian bank revoke-key " + old
                        + " --out FILE', and have that enacted"));
    }

    private static Change.KeyKind partnerOf(Change.KeyKind kind) {
        return kind == Change.KeyKind.PAYMENT ? Change.KeyKind.GATEWAY : Change.KeyKind.PAYMENT;
    }

    private static boolean isOnlyOne(Change.KeyKind kind) {
        return kind == Change.KeyKind.GOVERNANCE || kind == Change.KeyKind.TREASURY;
    }

    private Change.AddKey addition(Change.KeyKind kind, Signer fresh) {
        return new Change.AddKey(own.name(), kind, ProvenKey.of(fresh, own.name(), own.domain()));
    }

    private static void adopt(ChangingKey key, Change.KeyKind kind) throws IOException {
        // A restart ceremony may count the keys of an earlier roster.
        if (kind == Change.KeyKind.GOVERNANCE) key.adoptAndKeepOld();
        else key.adopt();
    }

    /// Returns the key that is then in the file and in force.
    private PublicKey replace(Change.KeyKind kind, boolean keepsOld, KeyPlace where)
            throws IOException, InterruptedException {
        if (kind == Change.KeyKind.PAYMENT) SaltFile.keep(own.name(), own.keyFile(kind));
        var key = new ChangingKey(own.keyFile(kind));
        if (kind != Change.KeyKind.GOVERNANCE) dropNextUnlessInForce(key, kind);
        if (keepsOld && !key.hasNext() && inForce(kind).size() == Bank.MAX_KEYS_OF_A_KIND) {
            PublicKey held = KeyFile.read(key.file()).key();
            if (!inForce(kind).getLast().equals(held)) throw twoInForce();
            Terminal.note("Finishing the last rotation, whose old key is still in force");
            return held;
        }
        Signer fresh = key.next(where);
        if (!inForce(kind).contains(fresh.key())) {
            boolean earlierRotationUnfinished = inForce(kind).size() == Bank.MAX_KEYS_OF_A_KIND;
            if (earlierRotationUnfinished && keepsOld) throw twoInForce();
            if (earlierRotationUnfinished) makeRoom(kind);
            own.enact(addition(kind, fresh));
        }
        adopt(key, kind);
        return fresh.key();
    }

    /// An earlier run's key may have been revoked since. While the ledger stands, its act may also still be waiting.
    private void dropNextUnlessInForce(ChangingKey key, Change.KeyKind kind) throws IOException, InterruptedException {
        if (!key.hasNext()) return;
        PublicKey left = key.next().key();
        if (inForce(kind).contains(left)) return;
        OwnNodes.requireProgress(cluster);
        if (!inForce(kind).contains(left)) key.abandon(left);
    }

    /// A restart ceremony may go on from the middle of a rotation that came before the one which made the file.
    private void makeRoom(Change.KeyKind kind) throws IOException, InterruptedException {
        if (own.holdsKeyOutOfForce(kind, roster()))
            own.enact(new Change.RevokeKey(own.name(), inForce(kind).getFirst()));
        else retireAllBut(KeyFile.read(own.keyFile(kind)).key(), kind, false);
    }

    /// One that reads a copy would go on with the old key, and could not pay once that is revoked.
    private void requireGatewaysToRead(Change.KeyKind kind) throws IOException {
        for (Entry gateway : own.gateways()) {
            String copy = copyReadBy(gateway, kind);
            if (copy != null) throw readsCopy(gateway, copy);
        }
    }

    private boolean isReadHere(Change.KeyKind kind) throws IOException {
        for (Entry gateway : own.gateways()) {
            if (copyReadBy(gateway, kind) == null) return true;
        }
        return false;
    }

    /// Where it is, or null if the gateway reads the bank's own file.
    private @Nullable String copyReadBy(Entry gateway, Change.KeyKind kind) throws IOException {
        if (!gateway.host().equals(cluster.file().thisHost())) return gateway.host();
        Path replaced = located(own.keyFile(kind));
        for (HostedBank bank : GatewaySettings.read(cluster.settingsOf(gateway)).banks()) {
            Path read = kind == Change.KeyKind.PAYMENT ? bank.paymentKey() : bank.gatewayKey();
            boolean isRight = !bank.bank().equals(own.name()) || located(read).equals(replaced);
            if (!isRight) return read.toString();
        }
        return null;
    }

    /// The file that a rotation rewrites, which for a link is its target.
    private static Path located(Path link) throws IOException {
        Path file = DurableFiles.targetOf(link);
        return file.toAbsolutePath().resolveSibling(".").toRealPath().resolve(file.getFileName());
    }

    private static CommandFailure readsCopy(Entry gateway, String place) {
        return new CommandFailure(gateway + " has its own copy of that key, at " + place
                + "; rotate with --keep-old, and give it the new one before you revoke the old");
    }

    private void finish(PublicKey adopted, Change.KeyKind kind, boolean keepsOld)
            throws IOException, InterruptedException {
        if (kind == Change.KeyKind.PAYMENT) SaltFile.attach(own.name(), own.keyFile(kind));
        retireAllBut(adopted, kind, keepsOld);
    }

    private static CommandFailure twoInForce() {
        return new CommandFailure(
                "two keys of that kind are in force, and --keep-old revokes none; see 'meridian bank revoke-key'");
    }

    private List<PublicKey> inForce(Change.KeyKind kind) throws IOException, InterruptedException {
        return own.inForce(kind, roster());
    }

    private Roster roster() throws IOException, InterruptedException {
        return OwnGateways.areTheOnlyWayFrom(cluster)
                ? OwnGateways.rosterOf(cluster)
                : OwnNodes.stateOf(cluster).roster();
    }

    private void retireAllBut(PublicKey kept, Change.KeyKind kind, boolean isLeftToTheBank)
            throws IOException, InterruptedException {
        reloadGateways(kind).forEach((gateway, inUse) -> {
            if (!isLeftToTheBank && !inUse.equals(kept)) {
                throw new CommandFailure(gateway + " still uses the key " + inUse + ", which stays in force: it reads"
                        + " the file that its settings named at its start; restart it, and run this again");
            }
        });
        for (PublicKey key : inForce(kind)) {
            if (key.equals(kept)) continue;
            if (isLeftToTheBank) {
                Terminal.note("Copy " + own.keyFile(kind) + " to the other gateways and have them reload it; then run"
                        + " 'meridian bank revoke-key " + key + "'");
            } else {
                own.enact(new Change.RevokeKey(own.name(), key));
            }
        }
    }

    /// Returns the key that each now uses. A gateway that is down reads the new key when it starts. One that runs and
    /// does not answer still signs with the old.
    private Map<Entry, PublicKey> reloadGateways(Change.KeyKind kind) throws IOException, InterruptedException {
        var inUse = new LinkedHashMap<Entry, PublicKey>();
        try (var http = new ClusterHttp(cluster)) {
            for (Entry gateway : own.gateways()) {
                try {
                    byte[] answer = http.exchange(
                            gateway,
                            ClusterHttp.request(
                                            BankTokens.forScope(cluster, gateway, Scope.OPERATE),
                                            "/v1/keys/reload",
                                            RELOAD_TIMEOUT)
                                    .POST(BodyPublishers.noBody()));
                    String field = kind == Change.KeyKind.PAYMENT ? "payment_key" : "gateway_key";
                    inUse.put(gateway, Json.parsed(Json.parse(answer), field, PublicKey::fromHex));
                } catch (ClusterHttp.Unanswered e) {
                    boolean isDown = e.getCause() instanceof ConnectException
                            && new Processes(cluster).find(gateway).isEmpty();
                    if (!isDown) throw e;
                }
            }
        }
        return inUse;
    }
}
