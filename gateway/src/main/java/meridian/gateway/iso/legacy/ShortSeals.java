package meridian.gateway.iso.legacy;

import static meridian.protocol.wire.MalformedException.require;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import meridian.gateway.iso.Seal;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.committee.Committee;
import meridian.protocol.genesis.FourthRules;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Reference;
import meridian.protocol.proof.Handover;
import meridian.protocol.proof.Receipt;
import org.jspecify.annotations.Nullable;

/// When a seal of 32 bytes, and with it a ref of 128 bits, stops counting: a minute after the switch to version 4 of
/// the rules.
public final class ShortSeals {
    /// For the payments that were under way at the switch.
    private static final long GRACE_MS = Duration.ofMinutes(1).toMillis();

    private ShortSeals() {}

    /// The last ledger time at which one counts.
    ///
    /// @param fourth null before the switch
    public static long lastMs(@Nullable CutOver fourth) {
        return fourth == null ? Long.MAX_VALUE : fourth.isNone() ? 0 : fourth.timeMillis() + GRACE_MS;
    }

    /// Whether they may no longer count at this time, by a switch that is newer than the view.
    public static boolean mayHaveEndedUnseen(AgentView view, long timeMs) {
        return view.fourth() == null && timeMs > view.timeMillis() + GRACE_MS;
    }

    /// What a reader must be told of a transfer that has only a part of its seal's hash. Gateways wrote such ones
    /// before version 4 of the rules.
    ///
    /// @throws MalformedException if no gateway can have written it
    public static Optional<String> caveatOn(Reference stored, Seal seal, Receipt receipt, Genesis genesis) {
        if (Seal.hasWholeHashOf(seal.reference(), stored)) return Optional.empty();
        long lastMs = lastMs(switchAmong(receipt.handovers(), genesis, receipt.stamp() != null));
        require(
                !stored.isLongSeal() && receipt.anchor().commit().timeMillis() <= lastMs,
                "the transfer has only a part of the seal's hash, which its payer could fit to another message too");
        return Optional.of("only 144 bits of the seal's hash were compared, since the transfer has no more");
    }

    /// The switch as a receipt's handovers show it, or null. Only a new version of the rules or of the blocks ends an
    /// epoch and changes no member, and each does so once.
    ///
    /// @param isPast whether the receipt names a later version, so that its last such handover is no earlier
    public static @Nullable CutOver switchAmong(List<Handover> handovers, Genesis genesis, boolean isPast) {
        CutOver last = null;
        int version = genesis.rulesVersion();
        if (FourthRules.holdUnder(version)) return CutOver.NONE;
        Committee committee = genesis.roster().committee();
        for (Handover each : handovers) {
            boolean isRenewal = each instanceof Handover.Certified
                    && Set.copyOf(committee.members())
                            .equals(Set.copyOf(each.next().members()));
            if (isRenewal) {
                last = new CutOver(each.last().height(), each.last().timeMillis());
                if (FourthRules.holdUnder(++version)) return last;
            }
            committee = each.next();
        }
        return isPast ? last : null;
    }
}
