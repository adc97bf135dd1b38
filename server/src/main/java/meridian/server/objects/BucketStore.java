package meridian.server.objects;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/// A bucket of an S3-compatible server. Everything that the library would otherwise look up is given to it, so it
/// contacts the endpoint and nothing else: no profile, proxy, metadata service or redirect applies.
final class BucketStore implements ObjectStore {
    private static final Duration CONNECT = Duration.ofSeconds(2);
    private static final Duration SILENCE = Duration.ofSeconds(10);
    /// A call may take this long, and a second more for each [#SLOWEST_BYTES_PER_SECOND], so a trickle ends too.
    private static final Duration CALL = Duration.ofSeconds(15);

    private static final int SLOWEST_BYTES_PER_SECOND = 512 << 10;
    private static final int MAX_LISTED = 1 << 20;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    private final StoreSettings.Bucket settings;
    private final String secretKey;
    /// Made on first use, which keeps the library's loading out of a process's start.
    private @Nullable S3Client client;

    BucketStore(StoreSettings.Bucket settings, String secretKey) {
        this.settings = settings;
        this.secretKey = secretKey;
    }

    @Override
    public void put(String name, long size, Supplier<InputStream> content) throws ObjectStoreException {
        call(
                "write",
                name,
                s3 -> s3.putObject(
                        request -> request.bucket(settings.bucket())
                                .key(name)
                                .overrideConfiguration(call -> call.apiCallTimeout(timeFor(size))),
                        RequestBody.fromContentProvider(content::get, size, "application/octet-stream")));
    }

    @Override
    public byte @Nullable [] get(String name, long offset, int maxLength) throws ObjectStoreException {
        return this.<byte @Nullable []>call("read", name, s3 -> {
            try {
                return s3.getObject(
                        request -> request.bucket(settings.bucket())
                                .key(name)
                                .range("bytes=" + offset + "-" + (offset + maxLength - 1))
                                .overrideConfiguration(call -> call.apiCallTimeout(timeFor(maxLength))),
                        (_, body) -> readAtMost(body, maxLength));
            } catch (NoSuchKeyException _) {
                return null;
            } catch (S3Exception e) {
                if (e.statusCode() == RANGE_NOT_SATISFIABLE) return new byte[0];
                throw e;
            }
        });
    }

    /// Closing a body would read it to its end, however much the server sends.
    private static byte[] readAtMost(AbortableInputStream body, int maxLength) throws IOException {
        byte[] bytes = body.readNBytes(maxLength);
        if (body.read() >= 0) body.abort();
        return bytes;
    }

    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        List<String> names = call(
                "list",
                folder,
                s3 -> s3
                        .listObjectsV2Paginator(request -> request.bucket(settings.bucket())
                                .prefix(folder + "/")
                                .delimiter("/"))
                        .stream()
                        .takeWhile(page -> page.hasContents() || page.hasCommonPrefixes())
                        .flatMap(page -> page.contents().stream())
                        .map(S3Object::key)
                        .limit(MAX_LISTED)
                        .sorted()
                        .toList());
        if (names.size() == MAX_LISTED) throw new ObjectStoreException(folder + " has too many objects to list");
        return names;
    }

    @Override
    public void delete(String name) throws ObjectStoreException {
        call(
                "delete",
                name,
                s3 -> s3.deleteObject(
                        request -> request.bucket(settings.bucket()).key(name)));
    }

    @Override
    public synchronized void close() {
        if (client != null) client.close();
    }

    private <T extends @Nullable Object> T call(String verb, String name, Function<S3Client, T> request)
            throws ObjectStoreException {
        try {
            return request.apply(client());
        } catch (SdkException | UncheckedIOException | IllegalStateException e) {
            // The last is what a closed client throws.
            throw new ObjectStoreException(
                    "cannot %s %s in %s/%s: %s"
                            .formatted(verb, name, settings.endpoint(), settings.bucket(), e.getMessage()),
                    e);
        }
    }

    private static Duration timeFor(long bytes) {
        return CALL.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    }

    private synchronized S3Client client() {
        if (client == null) client = newClient();
        return client;
    }

    private S3Client newClient() {
        var noProxy = ProxyConfiguration.builder()
                .useSystemPropertyValues(false)
                .useEnvironmentVariableValues(false)
                .build();
        return S3Client.builder()
                .endpointOverride(settings.endpoint())
                .forcePathStyle(true)
                .region(Region.of(settings.region()))
                .credentialsProvider(
                        StaticCredentialsProvider.create(AwsBasicCredentials.create(settings.accessKey(), secretKey)))
                // Another mode may ask a metadata service where this machine is.
                .defaultsMode(DefaultsMode.STANDARD)
                .crossRegionAccessEnabled(false)
                .disableS3ExpressSessionAuth(true)
                .dualstackEnabled(false)
                .fipsEnabled(false)
                // Not every server knows Amazon's newer checksums, and callers check the bytes themselves.
                .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
                .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
                .httpClientBuilder(Apache5HttpClient.builder()
                        .proxyConfiguration(noProxy)
                        .connectionTimeout(CONNECT)
                        .socketTimeout(SILENCE))
                .overrideConfiguration(
                        all -> all.defaultProfileFile(ProfileFile.aggregator().build())
                                .apiCallTimeout(CALL)
                                .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                        .maxAttempts(2)
                                        .build()))
                .build();
    }
}
