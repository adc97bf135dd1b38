package meridian.gateway.letter;

/// The life of a message, which is named by its sender, its receiver and its content. It only goes forward
/// here, and stays on the disk of each gateway that has it until it is [#TAKEN]. Only two other things end it,
/// and both are logged: seven days, and a transfer that is not made or is voided. A state's
/// position is its code.
public enum Reach {
    /// It was refused, and is kept nowhere.
    TOO_MANY_MESSAGES,
    /// The sender has it.
    NOT_REACHED,
    /// It is on a disk of the receiver, which hands it out until it is acknowledged.
    IN_INBOX,
    /// Only release 4.0.0 says this, of a page that may have reached nobody. It is ignored.
    HANDED_OUT,
    /// The receiver's system has acknowledged it.
    TAKEN
}
