package meridian.transport.network;

/// Why a connection is not wanted. The message starts with a stable code.
final class Refusal extends RuntimeException {
    private final String code;

    Refusal(String code, String detail) {
        super(code + ": " + detail, null, false, false);
        this.code = code;
    }

    String reason() {
        return String.valueOf(getMessage());
    }

    String code() {
        return code;
    }
}
