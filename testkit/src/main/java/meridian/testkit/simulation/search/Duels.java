package meridian.testkit.simulation.search;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.Message;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.ImpatientCallers;
import meridian.testkit.simulation.SimBank;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.network.Interference;

/// Two gateways for each bank, with callers who use both, and faults that make them take over from each other. No
/// operator helps.
final class Duels {
    private static final int REMEMBERED_LETTERS = 200;

    private final Stage stage;
    private final Consortium consortium;
    private final Dice dice;
    private final List<Message> letters = new ArrayList<>();

    private Duels(Stage stage, Dice dice) {
        this.stage = stage;
        this.consortium = stage.consortium;
        this.dice = dice;
    }

    /// The callers go on after the faults, until they are stopped.
    static void start(Stage stage, Dice dice, ImpatientCallers callers) {
        var duels = new Duels(stage, dice);
        for (SimBank bank : stage.consortium.banks()) {
            bank.addSpare();
            callers.start(bank, (double) dice.scale(2, 20));
        }
        stage.repeat(() -> dice.millis(50, 1500), duels::strike);
    }

    private void strike() {
        SimGateway gateway = dice.pick(dice.pick(consortium.banks()).gateways());
        List<SimGateway> one = List.of(gateway);
        var members = dice.some(1 + dice.nextInt(consortium.members().size()), consortium.members());
        switch (dice.nextInt(9)) {
            case 0 -> briefly(gateway::kill, gateway::start);
            case 1 -> briefly(gateway::cutPower, gateway::start);
            case 2 -> briefly(gateway::pause, gateway::resume);
            case 3 -> {
                // For so long that its last certificate is too old for writes.
                gateway.pause();
                stage.after(dice.millis(2000, 4000), gateway::resume);
            }
            case 4 -> briefly(consortium.network().isolate(one));
            case 5 -> briefly(consortium.network().cutOneWay(one, members));
            case 6 -> briefly(consortium.network().cutOneWay(members, one));
            case 7 -> {
                gateway.handOver();
                stage.after(dice.millis(0, 1500), gateway::restart);
            }
            default -> briefly(consortium.network().alter(envelope -> mishandle(envelope.message())));
        }
    }

    /// Letters are lost, repeated, and sent again long after, as lying members could.
    private List<Message> mishandle(Message message) {
        if (!(message instanceof ClientMessage.Relay)) return List.of(message);
        if (letters.size() < REMEMBERED_LETTERS) letters.add(message);
        else letters.set(dice.nextInt(REMEMBERED_LETTERS), message);
        return switch (dice.nextInt(4)) {
            case 0 -> List.of();
            case 1 -> List.of(message, message);
            default -> List.of(dice.pick(letters), message);
        };
    }

    private void briefly(Interference interference) {
        briefly(() -> {}, interference::end);
    }

    private void briefly(Runnable fault, Runnable cure) {
        fault.run();
        stage.after(dice.millis(20, 3000), cure);
    }
}
