package meridian.gateway.iso;

/// How much is wanted of a document's messages.
enum Reading {
    /// Each pacs.008 as a [Message], and every message as an [Element].
    ALL,
    /// Only the first of those.
    PAYMENTS,
    /// The same less each transaction's [Meaning] and [ZonedDates], by which only its payer's bank knows a resend.
    OFFER,
    /// Only the elements.
    ELEMENTS;

    boolean keepsElements() {
        return this == ALL || this == ELEMENTS;
    }
}
