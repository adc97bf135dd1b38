package meridian.testkit.simulation.search;

import java.time.Duration;
import java.util.List;
import meridian.protocol.act.Change;
import meridian.protocol.act.Proposal;
import meridian.protocol.act.ProvenKey;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Bytes;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.SimNode;

/// Operators who change the roster in the middle of everything else. [Upkeep] does what must follow a change.
final class Governance {
    private static final Duration LIFE = Duration.ofSeconds(2);

    private Governance() {}

    static void change(Stage stage) {
        String node = stage.anyNode().identityName();
        switch (stage.dice.nextInt(5)) {
            case 0 -> propose(stage, new Change.SetParameter(Parameter.SILENCE_MILLIS, stage.dice.scale(500, 6000)));
            case 1 -> propose(stage, new Change.MoveNode(node, new Address(node, 1 + stage.dice.nextInt(9999))));
            case 2 -> propose(stage, new Change.LocateNode(node, Setups.anyLocation(stage.dice)));
            default -> {
                propose(stage, new Change.RestNode(node, true));
                stage.later(() -> propose(stage, new Change.RestNode(node, false)));
            }
        }
    }

    static void rotateKey(Stage stage) {
        Roster roster = stage.consortium.roster();
        Bank bank = roster.bank(stage.dice.pick(stage.consortium.banks()).index());
        String node = stage.anyNode().identityName();
        Change change = switch (stage.dice.nextInt(4)) {
            case 0 -> new Change.ReplaceNodeKey(node, newKey(stage, node));
            case 1 -> new Change.AddKey(bank.name(), Change.KeyKind.GOVERNANCE, newKey(stage, bank.name()));
            default -> new Change.AddKey(bank.name(), Change.KeyKind.PAYMENT, newKey(stage, bank.name()));
        };
        propose(stage, change);
        // As for a stolen key, which is revoked while batches that it signed are under way.
        if (stage.dice.nextBoolean()) stage.after(stage.dice.millis(20, 500), () -> revokeOldKey(stage, bank.index()));
    }

    static void rotateGatewayKey(Stage stage) {
        SimBank own = stage.dice.pick(stage.consortium.banks());
        Bank bank = stage.consortium.roster().bank(own.index());
        if (bank.gatewayKeys().size() > 1) {
            own.gateways().forEach(SimGateway::changeGatewayKey);
            propose(stage, new Change.RevokeKey(bank.name(), bank.gatewayKeys().getFirst()));
        } else {
            propose(stage, new Change.AddKey(bank.name(), Change.KeyKind.GATEWAY, newKey(stage, bank.name())));
        }
    }

    static void revokeOldKey(Stage stage, int index) {
        Bank bank = stage.consortium.roster().bank(index);
        if (bank.paymentKeys().size() > 1)
            propose(stage, new Change.RevokeKey(bank.name(), bank.paymentKeys().getFirst()));
    }

    /// The first bank is spared, so that somebody can always tell whether the ledger serves.
    static void suspendBank(Stage stage) {
        List<Bank> banks = stage.consortium.roster().banks();
        int among = stage.dice.nextBoolean()
                ? banks.size()
                : stage.consortium.banks().size();
        String bank = banks.get(stage.dice.nextInt(1, among)).name();
        propose(stage, new Change.SuspendBank(bank, true));
        stage.later(() -> propose(stage, new Change.SuspendBank(bank, false)));
    }

    static void admitBank(Stage stage) {
        propose(stage, new Change.AdmitBank(stage.upkeep.newcomer()));
    }

    /// The banks that must approve do, and one node that may be in any state is asked to have it ordered. A
    /// participant asks its gateway.
    static void propose(Stage stage, Change change) {
        Consortium consortium = stage.consortium;
        long ledgerMillis =
                consortium.chain().commitAt(consortium.chain().height()).timeMillis();
        var proposal = new Proposal(stage.dice.nextLong(Long.MAX_VALUE), ledgerMillis + LIFE.toMillis(), change);
        SimNode node = stage.anyNode();
        if (!node.isUp()) return;
        List<Bank> approvers = approversOf(change, consortium.roster());
        Bytes act = consortium.approved(proposal, approvers);
        if (approvers.getFirst().governs()) {
            var _ = node.replica().membership().submit(act);
            return;
        }
        for (SimBank bank : consortium.banks()) {
            if (bank.index() != approvers.getFirst().index() || !bank.gateway().isUp()) continue;
            var _ = bank.gateway().core().enact(act, LIFE);
        }
    }

    private static List<Bank> approversOf(Change change, Roster roster) {
        if (change instanceof Change.OfOwnKey own) return List.of(roster.requireBank(own.bank()));
        return roster.governors().stream().filter(bank -> !bank.suspended()).toList();
    }

    private static ProvenKey newKey(Stage stage, String holder) {
        return ProvenKey.of(stage.consortium.keyring().newKey(stage.dice), holder, stage.consortium.domain());
    }
}
