package meridian.transport.io;

/// What every TLS context of a process shares.
public final class Tls {
    /// Netty passes a key through a key store in memory. The default kind would stretch its empty password with
    /// 10,000 rounds of hashing, on the way in and on the way out.
    public static final String KEY_STORE_TYPE = "JKS";

    private Tls() {}
}
