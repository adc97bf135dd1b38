package meridian.protocol.genesis;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.Signer;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Role;
import org.jspecify.annotations.Nullable;

/// A bank's first step in the ceremony: its fresh private keys, as seeds, and the description that it publishes.
///
/// @param identitySeeds by the name of the node
public record BankSecrets(
        SignedDescription description,
        byte[] paymentSeed,
        byte[] gatewaySeed,
        byte[] governanceSeed,
        byte[] treasurySeed,
        SortedMap<String, byte[]> identitySeeds) {

    public record NodePlan(String name, Role role, Address address, Location location) {
        public NodePlan {
            Names.checkNode(name);
        }

        public NodePlan(String name, Role role, Address address) {
            this(name, role, address, Location.UNKNOWN);
        }
    }

    /// Makes every key of one bank.
    ///
    /// @param newVotingKey makes a core or standby node's voting key together with its signing record, in that
    ///     node's data folder, which the key never leaves
    public static BankSecrets create(
            String name,
            @Nullable String bic,
            List<NodePlan> plans,
            Function<String, PublicKey> newVotingKey,
            SignatureScheme scheme,
            RandomGenerator random) {
        var identitySeeds = new TreeMap<String, byte[]>();
        var nodes = new ArrayList<NodeDescription>();
        for (NodePlan plan : plans) {
            byte[] seed = newSeed(random);
            require(identitySeeds.put(plan.name(), seed) == null, "two nodes are called " + plan.name());
            PublicKey votingKey = plan.role() == Role.WATCHER ? null : newVotingKey.apply(plan.name());
            nodes.add(new NodeDescription(
                    plan.name(), plan.role(), scheme.signer(seed).key(), votingKey, plan.address(), plan.location()));
        }
        byte[] payment = newSeed(random);
        byte[] gateway = newSeed(random);
        byte[] governance = newSeed(random);
        // The governance key can replace this one anyway, and the hash cannot be turned back.
        byte[] treasury =
                Sha256.of("treasury-seed/1", out -> out.raw(governance)).encoded();
        Signer governor = scheme.signer(governance);
        var bank = new BankDescription(
                name,
                bic,
                scheme.signer(payment).key(),
                scheme.signer(gateway).key(),
                governor.key(),
                scheme.signer(treasury).key(),
                nodes);
        return new BankSecrets(
                SignedDescription.sign(bank, governor, scheme), payment, gateway, governance, treasury, identitySeeds);
    }

    /// The same keys, with a description that asks for this class and these quotas.
    public BankSecrets asking(Charter charter, SignatureScheme scheme) {
        var signed = SignedDescription.sign(description.bank().with(charter), scheme.signer(governanceSeed), scheme);
        return new BankSecrets(signed, paymentSeed, gatewaySeed, governanceSeed, treasurySeed, identitySeeds);
    }

    public static byte[] newSeed(RandomGenerator random) {
        var seed = new byte[SignatureScheme.SEED_BYTES];
        random.nextBytes(seed);
        return seed;
    }

    public String name() {
        return description.bank().name();
    }

    @Override
    public String toString() {
        return "the secrets of " + name();
    }
}
