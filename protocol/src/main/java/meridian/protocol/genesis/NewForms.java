package meridian.protocol.genesis;

import meridian.protocol.crypto.Hash;

/// The forms that came with version 3 of the rules. A ledger that has not switched to [#RULES] uses none of them.
/// [FourthRules] holds back the later ones.
///
/// A node asks `MembershipState.hasNewForms()`, and a gateway `Gateway.hasNewForms()`. Every tag is always read.
public final class NewForms {
    /// The version of the rules that opens the gate. Its first block ends an epoch.
    public static final int RULES = 3;

    /// The empty file that a data folder gets before anything in a new form. It keeps earlier releases out.
    public static final String FOLDER_MARK = "format-4";

    /// The letters `forms4`.
    private static final long RECORDS_MARK = 0x666f726d7334L;

    private static final int UNMARKED_BITS = 16;

    private NewForms() {}

    public static boolean holdUnder(int rulesVersion) {
        return rulesVersion >= RULES;
    }

    /// The hash of the membership records with a mark in its first six bytes. So the proof of a roster, which every
    /// release asks for in the same way, shows a gateway whether it may ask anything new.
    public static Hash marked(Hash records) {
        long kept = records.a() & ((1L << UNMARKED_BITS) - 1);
        return new Hash(RECORDS_MARK << UNMARKED_BITS | kept, records.b(), records.c(), records.d());
    }

    public static boolean holdIn(Hash records) {
        return records.a() >>> UNMARKED_BITS == RECORDS_MARK;
    }
}
