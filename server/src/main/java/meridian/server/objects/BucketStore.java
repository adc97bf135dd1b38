package meridian.server.objects;

import static java.util.Objects.requireNonNullElse;

import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.function.Supplier;
import meridian.protocol.port.ObjectStore;
import meridian.protocol.port.ObjectStoreException;
import meridian.transport.io.HostNames;
import org.apache.hc.client5.http.SystemDefaultDnsResolver;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.awscore.defaultsmode.DefaultsMode;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.apache5.Apache5HttpClient;
import software.amazon.awssdk.http.apache5.ProxyConfiguration;
import software.amazon.awssdk.profiles.ProfileFile;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;
import software.amazon.awssdk.utils.Md5Utils;

/// A bucket of an S3-compatible server. Everything that the library would otherwise look up is given to it, so it
/// contacts the endpoint and nothing else: no profile, proxy, metadata service or redirect applies.
final class BucketStore implements ObjectStore {
    private static final Duration CONNECT = Duration.ofSeconds(2);
    private static final Duration SILENCE = Duration.ofSeconds(10);
    /// A call may take this long, and a second more for each [#SLOWEST_BYTES_PER_SECOND], so a trickle ends too.
    private static final Duration CALL = Duration.ofSeconds(15);

    private static final int SLOWEST_BYTES_PER_SECOND = 512 << 10;
    private static final int MAX_PAGES = 4096;
    private static final int MAX_NAME_CHARS = 255;
    private static final int MAX_CAUSE_CHARS = 500;
    private static final int RANGE_NOT_SATISFIABLE = 416;

    /// Enough for a thousand banks to be backed up each minute, with 150 ms for each call.
    private static final int MAX_CONNECTIONS = 256;

    /// A listing of many pages can take a twelfth of this much heap.
    private static final long HEAP_OF_A_LONG_LISTING = 512 << 20;

    private final Semaphore longListings =
            new Semaphore((int) Math.max(1, Runtime.getRuntime().maxMemory() / HEAP_OF_A_LONG_LISTING), true);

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
        String md5 = md5Of(name, content);
        call(
                "write",
                name,
                s3 -> s3.putObject(
                        request -> request.bucket(settings.bucket())
                                .key(name)
                                .contentMD5(md5)
                                .overrideConfiguration(call -> call.apiCallTimeout(timeFor(size))),
                        RequestBody.fromContentProvider(content::get, size, "application/octet-stream")));
    }

    /// A bucket with Object Lock takes no upload without a checksum, and this is the one that every server knows.
    private String md5Of(String name, Supplier<InputStream> content) throws ObjectStoreException {
        try (InputStream bytes = content.get()) {
            return Md5Utils.md5AsBase64(bytes);
        } catch (IOException | RuntimeException e) {
            throw new ObjectStoreException(describe("write", name, e.toString()), e);
        }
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

    /// Only `IsTruncated` ends a listing. A page before the last may be empty, as where it met only deleted versions.
    @Override
    public List<String> list(String folder) throws ObjectStoreException {
        ListObjectsV2Response first = pageOf(folder, null);
        if (Boolean.FALSE.equals(first.isTruncated())) return namesFrom(first, folder);
        try {
            longListings.acquire();
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new ObjectStoreException(describe("list", folder, "it was given up"), e);
        }
        try {
            return namesFrom(first, folder);
        } finally {
            longListings.release();
        }
    }

    private List<String> namesFrom(ListObjectsV2Response first, String folder) throws ObjectStoreException {
        var names = new TreeSet<String>();
        String token = null;
        for (int pages = 0; pages < MAX_PAGES && names.size() <= MAX_LISTED; pages++) {
            ListObjectsV2Response page = pages == 0 ? first : pageOf(folder, token);
            for (S3Object object : page.contents()) {
                String name = object.key();
                if (name == null || !name.startsWith(folder + "/"))
                    throw failure("list", folder, "an entry is not in that folder");
                // No name of ours is so long.
                if (name.length() <= MAX_NAME_CHARS) names.add(name);
            }
            if (Boolean.FALSE.equals(page.isTruncated())) return List.copyOf(names);
            String next = page.nextContinuationToken();
            if (next == null || next.equals(token))
                throw failure("list", folder, "the listing neither ends nor goes on");
            token = next;
        }
        throw failure("list", folder, "the listing is too long");
    }

    private ListObjectsV2Response pageOf(String folder, @Nullable String token) throws ObjectStoreException {
        return call(
                "list",
                folder,
                s3 -> s3.listObjectsV2(request -> request.bucket(settings.bucket())
                        .prefix(folder + "/")
                        .delimiter("/")
                        .continuationToken(token)));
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
        } catch (RuntimeException e) {
            // The library's parsers let through whatever an odd answer makes them throw.
            throw new ObjectStoreException(describe(verb, name, requireNonNullElse(e.getMessage(), e.toString())), e);
        }
    }

    private ObjectStoreException failure(String verb, String name, String cause) {
        return new ObjectStoreException(describe(verb, name, cause));
    }

    private String describe(String verb, String name, String cause) {
        return "cannot %s %s in %s/%s: %s"
                .formatted(
                        verb,
                        name,
                        settings.endpoint(),
                        settings.bucket(),
                        cause.substring(0, Math.min(cause.length(), MAX_CAUSE_CHARS)));
    }

    private static Duration timeFor(long bytes) {
        return CALL.plusSeconds(bytes / SLOWEST_BYTES_PER_SECOND);
    }

    private synchronized S3Client client() {
        if (client == null) client = newClient();
        return client;
    }

    /// The library tries each of them in turn.
    private static final class PresentAddresses extends SystemDefaultDnsResolver {
        @Override
        public InetAddress[] resolve(String host) throws UnknownHostException {
            List<InetAddress> addresses = HostNames.SYSTEM.addressesOf(host).join();
            if (addresses.isEmpty()) throw new UnknownHostException(host);
            return addresses.toArray(InetAddress[]::new);
        }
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
                        .dnsResolver(new PresentAddresses())
                        .maxConnections(MAX_CONNECTIONS)
                        .connectionTimeout(CONNECT)
                        .socketTimeout(SILENCE))
                .overrideConfiguration(
                        all -> all.defaultProfileFile(ProfileFile.aggregator().build())
                                .apiCallTimeout(CALL)
                                .addExecutionInterceptor(new BoundedAnswers())
                                .retryStrategy(AwsRetryStrategy.standardRetryStrategy().toBuilder()
                                        .maxAttempts(2)
                                        .build()))
                .build();
    }
}
