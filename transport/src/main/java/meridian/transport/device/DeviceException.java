package meridian.transport.device;

import static java.util.Map.entry;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;

/// A device, or its library, did not do what it was asked.
final class DeviceException extends Exception {
    private static final long FIRST_ABOUT_THE_PIN = 0xA0;
    private static final long LAST_ABOUT_THE_PIN = 0xA2;

    /// Those that an operator can do something about.
    private static final Map<Long, String> NAMES = Map.ofEntries(
            entry(0x05L, "CKR_GENERAL_ERROR"),
            entry(0x06L, "CKR_FUNCTION_FAILED"),
            entry(0x21L, "CKR_DATA_LEN_RANGE"),
            entry(0x30L, "CKR_DEVICE_ERROR"),
            entry(0x31L, "CKR_DEVICE_MEMORY"),
            entry(0x32L, "CKR_DEVICE_REMOVED"),
            entry(0x68L, "CKR_KEY_FUNCTION_NOT_PERMITTED"),
            entry(0x70L, "CKR_MECHANISM_INVALID"),
            entry(0x82L, "CKR_OBJECT_HANDLE_INVALID"),
            entry(0xA0L, "CKR_PIN_INCORRECT"),
            entry(0xA1L, "CKR_PIN_INVALID"),
            entry(0xA2L, "CKR_PIN_LEN_RANGE"),
            entry(0xA3L, "CKR_PIN_EXPIRED"),
            entry(0xA4L, "CKR_PIN_LOCKED"),
            entry(0xB1L, "CKR_SESSION_COUNT"),
            entry(0xB3L, "CKR_SESSION_HANDLE_INVALID"),
            entry(0xE0L, "CKR_TOKEN_NOT_PRESENT"),
            entry(0xE2L, "CKR_TOKEN_WRITE_PROTECTED"),
            entry(0x101L, "CKR_USER_NOT_LOGGED_IN"));

    private final long code;

    DeviceException(String problem) {
        this(0, problem);
    }

    private DeviceException(long code, String problem) {
        super(problem);
        this.code = code;
    }

    static DeviceException refusedBefore(List<Path> notes) {
        return new DeviceException(
                FIRST_ABOUT_THE_PIN,
                "the token has refused this PIN before; correct it, or delete " + notes + " and start again");
    }

    DeviceException(String function, long code) {
        super(function + " answered " + NAMES.getOrDefault(code, "0x" + Long.toHexString(code)));
        this.code = code;
    }

    boolean refusesThePin() {
        return code >= FIRST_ABOUT_THE_PIN && code <= LAST_ABOUT_THE_PIN;
    }
}
