package meridian.testkit.simulation.search;

import java.util.function.Consumer;

/// Every kind of fault that a seed can draw. Adding or moving one changes what each seed does.
@SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
enum Fault {
    KILL(ProcessFaults::kill),
    POWER_LOSS(ProcessFaults::cutPower),
    DEATH_WHILE_WRITING(ProcessFaults::dieWhileWriting),
    LOST_MEMBER(ProcessFaults::loseMember),
    PAUSE(ProcessFaults::pause),
    SLOW_MACHINE(ProcessFaults::slowDown),
    STARVATION(ProcessFaults::starve),
    CLOCK_JUMP(ProcessFaults::jumpClock),
    GATEWAY_RESTART(ProcessFaults::upsetGateway),
    GATEWAY_TAKEOVER(ProcessFaults::takeOver),
    SLOW_DISK(DiskFaults::slow),
    FULL_DISK(DiskFaults::fill),
    FAILED_SYNC(DiskFaults::failSyncs),
    EMPTY_DISK(DiskFaults::wipe),
    DAMAGED_DISK(DiskFaults::damage),
    OLD_DISK(DiskFaults::rollBack),
    PARTITION(NetworkFaults::partition),
    ONE_WAY_CUT(NetworkFaults::cutOneWay),
    BAD_WEATHER(NetworkFaults::badWeather),
    WITHHELD_MESSAGES(NetworkFaults::withholdSomeKinds),
    FALSE_SUSPICION(NetworkFaults::falseSuspicion),
    ADVERSARY(Liars::drill),
    TAMPERING(Liars::tamper),
    STUFFED_BLOCKS(Liars::stuff),
    IDLING(Liars::idle),
    TWIN(Liars::twin),
    GOVERNANCE(Governance::change),
    ROGUE_BANK(RogueBank::start),
    KEY_ROTATION(Governance::rotateKey),
    SUSPENSION(Governance::suspendBank),
    NEW_BANK(Governance::admitBank);

    private final Consumer<Stage> strike;

    Fault(Consumer<Stage> strike) {
        this.strike = strike;
    }

    void strike(Stage stage) {
        strike.accept(stage);
    }
}
