package meridian.client.core.port;

import java.util.List;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;
import meridian.client.ClientSettings;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.port.Loop;
import meridian.protocol.port.Network;
import meridian.protocol.proof.Handover;
import meridian.protocol.roster.Roster;
import meridian.protocol.witness.MinuteStore;
import meridian.protocol.witness.WitnessPool;

/// All that a gateway is given by whoever runs it: the production host, or the simulator.
///
/// @param rulesKnown the highest version of the rules under which it may write
/// @param roster says which nodes to ask first: the founding one, or the last that this gateway proved
/// @param handovers any that are known from the genesis on; the rest come from nodes
/// @param bank its index in the roster
/// @param helper hashes and signs large batches beside the loop
/// @param random used on the loop only. Opening batches take their nonces from it, so no two lives may share a seed
public record Environment(
        Genesis genesis,
        int rulesKnown,
        Roster roster,
        List<Handover> handovers,
        SignatureScheme scheme,
        int bank,
        ClientSettings settings,
        Loop loop,
        Executor helper,
        Network network,
        GatewayStore store,
        Heap heap,
        WitnessPool witnesses,
        MinuteStore minutes,
        RandomGenerator random) {
    /// For logs.
    public String bankName() {
        return roster.nameOfBank(bank);
    }
}
