package meridian.server.http;

import java.util.Map;
import java.util.concurrent.CompletionException;

/// Thrown by a handler, or used to fail its future, to answer `{"error": code, "message": message}`.
public final class HttpError extends RuntimeException {
    private final int status;
    private final String code;
    private final Map<String, String> headers;

    public HttpError(int status, String code, String message) {
        this(
                status,
                code,
                message,
                switch (status) {
                    case 401 -> Map.of("www-authenticate", "Bearer");
                    case 429, 503 -> Map.of("retry-after", "1");
                    default -> Map.of();
                });
    }

    HttpError(int status, String code, String message, Map<String, String> headers) {
        super(message, null, false, false);
        this.status = status;
        this.code = code;
        this.headers = headers;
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
        return new Response(status, response.contentType(), headers, response.body());
    }
}
