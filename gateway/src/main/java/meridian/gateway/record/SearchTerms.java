package meridian.gateway.record;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;
import meridian.gateway.iso.Identity;
import meridian.gateway.iso.Message;
import meridian.gateway.iso.Pacs002;
import meridian.protocol.operation.AccountId;

/// The words by which a row is found, each as a hash whose top bits give its field. A row matches a search if it has
/// all of the search's terms.
final class SearchTerms {
    static final long[] NONE = {};
    private static final int FIELD_BITS = 4;

    private enum Field {
        IDENTIFIER,
        CUSTOMER,
        ACCOUNT,
        AMOUNT,
        COUNTERPARTY,
        DIRECTION,
        STATUS,
        CODE,
        TYPE
    }

    private long[] terms = new long[12];
    private int count;

    /// Of all but its texts.
    SearchTerms row(RecordRow row) {
        RowSubject subject = row.subject();
        id(subject.id()).identifier(subject.ref().toString()).amount(subject.amount());
        direction(subject.isSent()).counterparty(subject.counterparty()).status(RowStatus.of(row));
        if (row.isQueued()) status(RowStatus.PENDING);
        RecordRow.Paid paid = row.paid();
        RecordFact.Rejection rejection = row.rejection();
        if (paid != null) return place(paid.height(), paid.index()).account(paid.account());
        if (rejection == null) return this;
        identifier(row.shown().ref().toString());
        return place(rejection.height(), rejection.index()).code(rejection.code());
    }

    SearchTerms text(TextFields fields) {
        Message.References names = fields.references();
        identifier(fields.messageId()).identifier(names.instruction()).identifier(names.endToEnd());
        identifier(names.transaction()).identifier(names.uetr());
        identifier(fields.returnId()).identifier(fields.originalId());
        return customer(fields.debtorAccount())
                .customer(fields.creditorAccount())
                .type(fields.kind());
    }

    /// A UUID is the same in either case, and with or without its dashes.
    SearchTerms identifier(String written) {
        String text = written.strip();
        if (text.isEmpty() || text.equals(Identity.NOT_PROVIDED)) return this;
        String digits = text.length() == 36 ? text.replace("-", "") : text;
        return digits.length() == 32 && isHex(digits) ? id(Pacs002.idIn(digits)) : add(Field.IDENTIFIER, hashOf(text));
    }

    /// Spaces and case do not count.
    SearchTerms customer(String account) {
        String compact = account.replace(" ", "").toUpperCase(Locale.ROOT);
        return compact.isEmpty() ? this : add(Field.CUSTOMER, hashOf(compact));
    }

    SearchTerms account(AccountId account) {
        return add(Field.ACCOUNT, account.key());
    }

    SearchTerms amount(long minorUnits) {
        return add(Field.AMOUNT, minorUnits);
    }

    SearchTerms counterparty(int bank) {
        return add(Field.COUNTERPARTY, bank);
    }

    SearchTerms direction(boolean isSent) {
        return add(Field.DIRECTION, isSent ? 1 : 0);
    }

    SearchTerms status(RowStatus status) {
        return add(Field.STATUS, hashOf(status.label()));
    }

    SearchTerms code(String code) {
        return add(Field.CODE, hashOf(code));
    }

    SearchTerms type(String kind) {
        return add(Field.TYPE, hashOf(kind));
    }

    SearchTerms all(long[] more) {
        for (long term : more) put(term);
        return this;
    }

    long[] toArray() {
        return Arrays.copyOf(terms, count);
    }

    static boolean hasAll(long[] own, long[] sought) {
        for (long term : sought) {
            if (!has(own, own.length, term)) return false;
        }
        return true;
    }

    private SearchTerms id(UUID id) {
        return add(Field.IDENTIFIER, mixed(id.getMostSignificantBits()) + id.getLeastSignificantBits());
    }

    private SearchTerms place(long height, int index) {
        return height == 0 ? this : add(Field.IDENTIFIER, hashOf(height + "/" + index));
    }

    private SearchTerms add(Field field, long value) {
        long hash = mixed(mixed(value) + field.ordinal());
        put((long) field.ordinal() << (Long.SIZE - FIELD_BITS) | hash >>> FIELD_BITS);
        return this;
    }

    private void put(long term) {
        if (has(terms, count, term)) return;
        if (count == terms.length) terms = Arrays.copyOf(terms, 2 * count);
        terms[count++] = term;
    }

    private static boolean has(long[] all, int count, long term) {
        for (int i = 0; i < count; i++) {
            if (all[i] == term) return true;
        }
        return false;
    }

    private static boolean isHex(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (!HexFormat.isHexDigit(text.charAt(i))) return false;
        }
        return true;
    }

    /// FNV-1a. The index holds these, so neither function can change.
    private static long hashOf(String text) {
        long hash = 0xcbf29ce484222325L;
        for (int i = 0; i < text.length(); i++) hash = (hash ^ text.charAt(i)) * 0x100000001b3L;
        return hash;
    }

    /// The last step of MurmurHash3.
    private static long mixed(long value) {
        long first = (value ^ value >>> 33) * 0xff51afd7ed558ccdL;
        long second = (first ^ first >>> 33) * 0xc4ceb9fe1a85ec53L;
        return second ^ second >>> 33;
    }
}
