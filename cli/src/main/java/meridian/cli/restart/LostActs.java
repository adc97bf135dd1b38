package meridian.cli.restart;

import java.io.IOException;
import java.util.List;
import meridian.cli.CommandFailure;
import meridian.cli.Terminal;
import meridian.cli.cluster.ClusterFile.Entry;
import meridian.cli.consortium.LastMove;
import meridian.cli.consortium.OwnBank;
import meridian.protocol.act.Change.KeyKind;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Roster;
import meridian.replica.restart.Plan;

/// A bank's files may follow acts in blocks that are lost. The roster with which the plan ends decides: a node is
/// heard only under the key and at the address that it names.
record LostActs(OwnBank bank, Plan plan) {
    /// In the order in which they can be replaced.
    private static final List<KeyKind> KINDS =
            List.of(KeyKind.GOVERNANCE, KeyKind.PAYMENT, KeyKind.GATEWAY, KeyKind.TREASURY);

    /// Takes the bank's nodes back to that roster, until [#settle] or [WayBack#undo].
    ///
    /// @param checksSeats whether to refuse a seat for a node that could never connect
    void takeNodesBack(StoppedNodes stopped, boolean checksSeats) throws IOException, InterruptedException {
        for (Entry node : bank.nodes()) {
            var way = new WayBack(bank.cluster(), node);
            way.undo(stopped);
            if (plan.ending() == null) continue;
            Roster roster = plan.ending().roster();
            Node listed = roster.node(node.name());
            if (listed == null) continue;
            if (checksSeats && roster.isSeated(node.name())) requireReachable(way, listed);
            if (!way.keeps(listed.identityKey()))
                Terminal.note(lackOfKey(way) + ", and then run 'meridian restart finish'");
            if (way.leadsTo(listed) && !hasGoneOn(stopped.stop(node)))
                way.take(listed, plan.order().epoch());
        }
    }

    /// For a plan that is chosen. It says which acts to repeat.
    void settle(StoppedNodes stopped) throws IOException, InterruptedException {
        takeNodesBack(stopped, false);
        for (Entry node : bank.nodes()) new WayBack(bank.cluster(), node).settle();
        for (KeyKind kind : KINDS) {
            if (plan.ending() != null
                    && bank.holdsKeyOutOfForce(kind, plan.ending().roster()))
                Terminal.note("The " + Json.nameOf(kind) + " key of " + bank.name() + " is not in force, and one"
                        + " that it had replaced may be: run 'meridian bank rotate-key " + Json.nameOf(kind)
                        + "' as soon as the ledger runs");
        }
    }

    private void requireReachable(WayBack way, Node listed) throws IOException {
        if (!way.keeps(listed.identityKey())) {
            throw new CommandFailure(lackOfKey(way) + ", or plan again with other members");
        }
        new LastMove(bank.cluster(), way.node()).requireWayBackTo(listed.address());
    }

    private static String lackOfKey(WayBack way) {
        return way.node().name() + " lacks the identity key that the plan names: append its old key file to "
                + way.keyFile();
    }

    /// Whether it has followed the restart by itself. Its key or address may then be from a later block.
    private boolean hasGoneOn(StoppedNode node) throws IOException {
        var newest = node.replica().newestCertificate();
        return newest != null && newest.statement().epoch() > plan.last().epoch();
    }
}
