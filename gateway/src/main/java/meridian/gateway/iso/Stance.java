package meridian.gateway.iso;

import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/// What each `TxSts` and `GrpSts` of the ISO 20022 external code sets means from a payee's system. The table in
/// `docs/payments.md` is this one.
public enum Stance {
    /// The customer is credited once the payment is made.
    YES("ACCP ACSP ACSC ACCC"),

    NO("RJCT"),

    /// The customer is not credited. No verdict can tell the payer so, and therefore it pays nothing.
    NOT_POSTED("ACWP BLCK CANC"),

    /// It tells of progress or of one check, or accepts something other than the offer.
    UNDECIDED("RCVD ACTC PDNG PART PATC ACFC ACFW ACWC ACIS ACPD CPUC PRES RCVC RVCM RVMC RVNA RVNC RVNM"),

    /// Any other text, or none.
    UNKNOWN("");

    private static final Map<String, Stance> BY_CODE = Stream.of(values())
            .flatMap(stance -> Stream.of(stance.codes.split(" ", -1)).map(code -> Map.entry(code, stance)))
            .collect(Collectors.toUnmodifiableMap(Map.Entry::getKey, Map.Entry::getValue));

    private final String codes;

    Stance(String codes) {
        this.codes = codes;
    }

    public static Stance of(String code) {
        return BY_CODE.getOrDefault(code, UNKNOWN);
    }

    /// Whether a yes for the same payment in the same report is no longer clear.
    public boolean objects() {
        return this != YES && this != UNDECIDED;
    }
}
