package meridian.testkit.chaos.history;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;

/// One line of the record. Times are microseconds since the run began, on one clock that never steps. A call's
/// `sentMicros` is taken before it is sent, and its `atMicros` after the answer has been read.
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME, property = "event")
public sealed interface Event {
    long atMicros();

    enum Call {
        /// The first attempt at ids that nobody has used.
        SEND,
        /// The same again, while some have no outcome.
        RETRY,
        /// The same again on another connection, while an attempt is under way. It waits for the COMMIT certificate.
        HEDGE,
        /// A hedge that takes the first certificate, so that two gateways may each answer early.
        RACE,
        /// The same again, when all have an outcome.
        REPEAT,
        /// An id that has an outcome, with another amount.
        ALTER,
        CANCEL
    }

    record Write(long atMicros, long sentMicros, int bank, Call call, List<Span> answers) implements Event {}

    /// How a payment order was written. All its wordings have the same identifiers and amount.
    enum Wording {
        PLAIN,
        OTHER_DATE,
        OTHER_DEBTOR,
        OTHER_TEXT,
        OTHER_CURRENCY,
        NO_CREDITOR
    }

    /// What a pacs.002 said of one transaction of a message.
    ///
    /// @param place `height/index`, or empty
    record Report(
            long atMicros,
            int bank,
            int order,
            boolean hasUetr,
            List<Wording> message,
            Wording wording,
            String status,
            String code,
            String place)
            implements Event {
        /// In place of `PDNG`, where its id is said to have paid and a person is to look.
        public static final String HELD = "HELD";

        /// Zero if it has no place.
        public long height() {
            return place.isEmpty() ? 0 : Long.parseLong(place.substring(0, place.indexOf('/')));
        }
    }

    /// A transfer's outcome or receipt, as of a height.
    record Lookup(long atMicros, long sentMicros, int bank, long minHeight, long asOf, Span answer) implements Event {}

    record BalanceRead(
            long atMicros, long sentMicros, int bank, long minHeight, long height, long account, long minorUnits)
            implements Event {}

    /// A bank's debits and credits at these heights, as the sum of their [#digestOf]. Payments to oneself are left out.
    sealed interface Listing extends Event {
        int bank();

        long firstHeight();

        long lastHeight();

        long digest();
    }

    /// One day, as `csv` or `camt.053`.
    record Statement(long atMicros, int bank, String format, long firstHeight, long lastHeight, long digest)
            implements Listing {}

    record FeedPage(long atMicros, long sentMicros, int bank, long firstHeight, long lastHeight, long asOf, long digest)
            implements Listing {}

    static long digestOf(long height, int index, UUID id, long account, long other, long change, long balance) {
        long digest = id.getMostSignificantBits();
        for (long field : new long[] {id.getLeastSignificantBits(), height, index, account, other, change, balance}) {
            digest = new SplittableRandom(digest ^ field).nextLong();
        }
        return digest;
    }

    /// What became of an offer. What a bank heard is a status and its code, or empty if the payee was never shown it.
    ///
    /// @param endedMicros when its payer heard that
    /// @param ignored whether the payee's system answers no offer of this id
    record Offer(
            long atMicros,
            long sentMicros,
            long endedMicros,
            int payer,
            int payee,
            UUID id,
            List<String> verdicts,
            boolean ignored,
            boolean paidByAnother,
            String payerHeard,
            String payeeHeard)
            implements Event {}

    /// A return of this bank's ended in `DS02`.
    record CancelledReturn(long atMicros, long sentMicros, int bank, UUID original) implements Event {}

    /// A message that its sender need not resend, and whether the receiver's system has taken it by the end.
    record Letter(long atMicros, long sentMicros, String name, boolean taken) implements Event {}

    /// A process was harmed in this period, or an operator changed something.
    ///
    /// @param banks those whose gateway it is
    record Harm(long atMicros, long fromMicros, List<Integer> banks, boolean losesDisk) implements Event {}

    /// Something whose right answer was known beforehand.
    record Expectation(long atMicros, Promise promise, String what, String expected, String actual) implements Event {}

    /// A fault or its end, for the reader.
    record Note(long atMicros, String text) implements Event {}

    /// These banks were owed no service in this period, for lack of a quorum or of their gateway.
    record Excuse(long atMicros, long fromMicros, List<Integer> banks) implements Event {}

    /// A quorum returned: from the command that started or healed its processes, until they listened.
    record Startup(long atMicros, long fromMicros) implements Event {}

    /// Throughout this period, these banks' gateways ran and certainly could not reach a quorum.
    record Outage(long atMicros, long fromMicros, List<Integer> banks) implements Event {}

    /// From now on the bank's callers send to two gateways.
    record SecondGateway(long atMicros, int bank) implements Event {}

    /// The callers' own clock ticked this much too late, so their machine was short of CPU.
    record Stall(long atMicros, long lateMicros) implements Event {}

    /// A member began to sign conflicting statements.
    record Cheat(long atMicros, String node) implements Event {}

    /// A node offered a proof that the offline verifier accepts.
    record Proof(long atMicros, String holder, boolean isWatcher, String culprit, String offence) implements Event {}

    /// What the nodes said of themselves.
    record Sighting(long atMicros, List<String> committee, List<String> convicted, Map<String, Tip> tips)
            implements Event {}

    record Tip(long height, String stateRoot) {}

    /// The digest of a table that a node exported after the run.
    record Export(long atMicros, String node, String table, String digest) implements Event {}

    /// The traffic stopped.
    record End(long atMicros) implements Event {}
}
