package meridian.testkit.simulation.machine;

/// What work costs a core, in nanoseconds.
///
/// @param message sending or receiving one, whatever its size
/// @param wireByte encrypting or decrypting
/// @param hashedByte decoding batches, blocks or state, which hashes them
/// @param diskByte reading or writing, with the checksum and the picking apart that go with it
/// @param operation executing one, and hashing the state that it changed
public record Costs(
        long message, long signing, long verifying, long wireByte, long hashedByte, long diskByte, long operation) {
    public static final Costs FREE = new Costs(0, 0, 0, 0, 0, 0, 0);

    /// About those of a server's core.
    public static final Costs REAL = new Costs(5_000, 20_000, 45_000, 1, 5, 3, 600);

    /// Makes each operation and each byte stand for so many, so that a run reaches capacity with few of them. Blocks
    /// and votes come at their true rate, and keep their true cost.
    public Costs scaled(int perOperation, int perByte) {
        return new Costs(
                message,
                signing,
                verifying,
                wireByte * perByte,
                hashedByte * perByte,
                diskByte * perByte,
                operation * perOperation);
    }
}
