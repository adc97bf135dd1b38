package meridian.transport.http;

import java.util.concurrent.CompletionException;

/// Thrown by a handler, or used to fail its future, to answer `{"error": code, "message": message}`.
public final class HttpError extends RuntimeException {
    private final int status;
    private final String code;

    public HttpError(int status, String code, String message) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
    }

    /// The status with which a handler's failure is answered.
    static int statusOf(Throwable failure) {
        if (failure instanceof CompletionException && failure.getCause() != null) return statusOf(failure.getCause());
        return failure instanceof HttpError error ? error.status : 500;
    }

    public Response toResponse() {
        Response response = Response.json(status, json -> {
            json.writeStartObject();
            json.writeStringProperty("error", code);
            json.writeStringProperty("message", getMessage());
            json.writeEndObject();
        });
        return status == 401 ? response.withHeader("www-authenticate", "Bearer") : response;
    }
}
