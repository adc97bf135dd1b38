package meridian.client.host;

import java.nio.file.Path;
import java.util.List;
import meridian.client.ClientSettings;
import meridian.client.store.BackupSettings;
import meridian.protocol.crypto.Signer;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.proof.Handover;
import meridian.protocol.roster.Roster;

/// What it takes to run one bank's gateway.
///
/// @param bank its index in the roster
/// @param paymentKey signs its batches
/// @param gatewayKey identifies it in TLS
/// @param data a folder of its own, which is created if it is missing
/// @param roster where to look for nodes, unless the data folder holds a newer one
/// @param handovers any that are known from the genesis on, such as a restart ceremony's
public record GatewayConfig(
        Genesis genesis,
        int bank,
        Signer paymentKey,
        Signer gatewayKey,
        Path data,
        ClientSettings settings,
        Roster roster,
        List<Handover> handovers,
        BackupSettings backups) {
    /// For a gateway whose backups go to a folder beside its data.
    public GatewayConfig(
            Genesis genesis,
            int bank,
            Signer paymentKey,
            Signer gatewayKey,
            Path data,
            ClientSettings settings,
            Roster roster,
            List<Handover> handovers) {
        this(genesis, bank, paymentKey, gatewayKey, data, settings, roster, handovers, BackupSettings.beside(data));
    }

    /// For a gateway that starts from the genesis alone.
    public GatewayConfig(
            Genesis genesis, int bank, Signer paymentKey, Signer gatewayKey, Path data, ClientSettings settings) {
        this(genesis, bank, paymentKey, gatewayKey, data, settings, genesis.roster(), List.of());
    }
}
