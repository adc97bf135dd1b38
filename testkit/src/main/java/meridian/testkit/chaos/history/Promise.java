package meridian.testkit.chaos.history;

/// What a record is checked against. docs/promises.md has the exact conditions.
public enum Promise {
    NOT_LOST("No certified outcome is lost or changed"),
    NOT_REORDERED("Nothing certified is reordered"),
    NOT_REPEATED("Nothing is applied twice, or without being sent"),
    ONE_ORDER("All nodes hold the same order and state"),
    NO_OVERDRAFT("No balance goes negative, and the books add up"),
    READS_ADVANCE("Reads never go back"),
    READS_CURRENT("A read without min_height holds all that was certified"),
    READS_TRUE("Reads and receipts tell the truth"),
    REFUSED_STAYS_OUT("No refused write is applied"),
    NEW_ONCE("At most one answer says that it is no replay"),
    CERTIFICATE_NAMED("An outcome names its certificate, of the kind that was asked for"),
    STATUS_TRUE("A pacs.002 describes the transaction that was sent"),
    BANKS_AGREE("Both banks hear one outcome of a message, which credits once"),
    ACCEPTED_IS_PAID("An offer with no fault on its path does not run out"),
    MESSAGE_ARRIVES("A message comes until it is acknowledged"),
    WITHIN_ORIGINAL("The returns of a payment never add up to more than it"),
    REFUSES_WITHOUT_QUORUM("Without a quorum, writes are refused"),
    SERVICE_RESUMES("Service is back within 10 s of a quorum's return"),
    CHEAT_CAUGHT("A cheat is proved within 30 s, and replaced"),
    HONEST_NOT_ACCUSED("No honest node is accused"),
    RULES_KEPT("Accounts, holds, linked transfers and funding keep their rules"),
    STATEMENTS_WHOLE("Statements are whole, and net positions sum to zero"),
    FEED_WHOLE("A feed has every entry, once and in order"),
    GOVERNED("Takeovers, new keys and proposals take effect by their rules"),
    SECRETS_KEPT("No key or token is logged"),
    RECOVERS("No process stops by itself, and each catches up");

    private final String words;

    Promise(String words) {
        this.words = words;
    }

    public String words() {
        return words;
    }
}
