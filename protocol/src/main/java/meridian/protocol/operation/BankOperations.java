package meridian.protocol.operation;

/// One bank's packed operations. A batch is that and more, but reading one costs a hash of every operation.
public interface BankOperations {
    int bank();

    byte[] operations();
}
