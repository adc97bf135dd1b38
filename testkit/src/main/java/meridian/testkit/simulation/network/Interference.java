package meridian.testkit.simulation.network;

/// Something done to the network, which lasts until it is ended.
public interface Interference {
    void end();

    /// Says that this rule is only a precaution, so its test does not fail if it never touches a message.
    default Interference mayMiss() {
        return this;
    }
}
