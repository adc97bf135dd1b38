package meridian.server.objects;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Optional;
import software.amazon.awssdk.core.interceptor.Context;
import software.amazon.awssdk.core.interceptor.ExecutionAttributes;
import software.amazon.awssdk.core.interceptor.ExecutionInterceptor;
import software.amazon.awssdk.http.Abortable;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;

/// Bounds the bodies that the library would otherwise read whole, which are all but an object's own bytes.
final class BoundedAnswers implements ExecutionInterceptor {
    /// A full page of a listing takes about half.
    private static final int PAGE_BYTES = 1 << 20;

    private static final int OTHER_BYTES = 64 << 10;

    @Override
    public Optional<InputStream> modifyHttpResponseContent(
            Context.ModifyHttpResponse context, ExecutionAttributes attributes) {
        boolean isSuccess = context.httpResponse().isSuccessful();
        if (isSuccess && context.request() instanceof GetObjectRequest) return context.responseBody();
        int maxBytes = isSuccess && context.request() instanceof ListObjectsV2Request ? PAGE_BYTES : OTHER_BYTES;
        return context.responseBody().map(body -> readWhole(body, maxBytes));
    }

    private static InputStream readWhole(InputStream body, int maxBytes) {
        try {
            byte[] bytes = body.readNBytes(maxBytes + 1);
            if (bytes.length <= maxBytes) return new ByteArrayInputStream(bytes);
            // Closing would read it to its end.
            if (body instanceof Abortable connection) connection.abort();
            throw new IOException("its answer is longer than " + maxBytes + " bytes");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
