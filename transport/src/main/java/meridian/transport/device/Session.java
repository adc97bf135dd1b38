package meridian.transport.device;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_LONG;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signature;
import meridian.transport.device.Cryptoki.Function;

/// A session with one token, in which the user has logged in. One thread at a time may use it.
final class Session {
    private static final long CKA_CLASS = 0;
    private static final long CKA_TOKEN = 1;
    private static final long CKA_PRIVATE = 2;
    private static final long CKA_LABEL = 3;
    private static final long CKA_KEY_TYPE = 0x100;
    private static final long CKA_ID = 0x102;
    private static final long CKA_SENSITIVE = 0x103;
    private static final long CKA_DECRYPT = 0x105;
    private static final long CKA_UNWRAP = 0x107;
    private static final long CKA_SIGN = 0x108;
    private static final long CKA_VERIFY = 0x10A;
    private static final long CKA_EXTRACTABLE = 0x162;
    private static final long CKA_EC_PARAMS = 0x180;
    private static final long CKA_EC_POINT = 0x181;
    private static final long CKO_PUBLIC_KEY = 2;
    private static final long CKO_PRIVATE_KEY = 3;
    private static final long CKK_EC_EDWARDS = 0x40;
    private static final long CKM_EC_EDWARDS_KEY_PAIR_GEN = 0x1055;
    private static final long CKM_EDDSA = 0x1057;
    private static final long CKF_RW_SESSION = 2;
    private static final long CKF_SERIAL_SESSION = 4;
    private static final long CKF_USER_PIN_FINAL_TRY = 0x20000;
    private static final long CKU_USER = 1;
    private static final long CKR_USER_ALREADY_LOGGED_IN = 0x100;
    private static final String ED25519_OID = "06032b6570";

    private static final int TOKEN_INFO_BYTES = 208;
    private static final int LABEL_BYTES = 32;
    private static final int SERIAL_OFFSET = 80;
    private static final int SERIAL_BYTES = 16;
    private static final int FLAGS_OFFSET = 96;
    private static final int ID_BYTES = 16;

    /// By what the token says of itself, since many paths, libraries and slots may lead to it.
    private static final Map<String, Login> LOGINS = new ConcurrentHashMap<>();

    private final Cryptoki library;
    private final long handle;

    private Session(Cryptoki library, long handle) {
        this.library = library;
        this.handle = handle;
    }

    static Session open(Cryptoki library, DeviceUri uri, Supplier<String> pin, boolean writes) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment opened = arena.allocate(JAVA_LONG);
            long flags = CKF_SERIAL_SESSION | (writes ? CKF_RW_SESSION : 0);
            long slot = slotOf(library, uri, arena);
            library.call(Function.C_OpenSession, slot, flags, 0, 0, opened.address());
            var session = new Session(library, opened.get(JAVA_LONG, 0));
            try {
                byte[] identity =
                        session.tokenInfo(slot, arena).asSlice(0, FLAGS_OFFSET).toArray(JAVA_BYTE);
                LOGINS.computeIfAbsent(HexFormat.of().formatHex(identity), Login::new)
                        .attempt(uri.pinFile(), pin, text -> session.logIn(slot, text));
            } catch (DeviceException | RuntimeException e) {
                session.close();
                throw e;
            }
            return session;
        }
    }

    private static long slotOf(Cryptoki library, DeviceUri uri, Arena arena) throws DeviceException {
        MemorySegment count = arena.allocate(JAVA_LONG);
        library.call(Function.C_GetSlotList, 1, 0, count.address());
        MemorySegment slots = arena.allocate(JAVA_LONG, count.get(JAVA_LONG, 0) + 1);
        library.call(Function.C_GetSlotList, 1, slots.address(), count.address());
        MemorySegment info = arena.allocate(TOKEN_INFO_BYTES, Long.BYTES);
        var matching = new ArrayList<Long>();
        for (long i = 0; i < count.get(JAVA_LONG, 0); i++) {
            long slot = slots.getAtIndex(JAVA_LONG, i);
            if (library.attempt(Function.C_GetTokenInfo, slot, info.address()) == 0
                    && fits(uri.token(), info.asSlice(0, LABEL_BYTES))
                    && fits(uri.serial(), info.asSlice(SERIAL_OFFSET, SERIAL_BYTES))) matching.add(slot);
        }
        if (matching.size() == 1) return matching.getFirst();
        throw new DeviceException(
                matching.isEmpty() ? "no such token is present" : "several tokens fit; give a serial");
    }

    private static boolean fits(String wanted, MemorySegment padded) {
        return wanted.isEmpty() || wanted.equals(new String(padded.toArray(JAVA_BYTE), UTF_8).stripTrailing());
    }

    private MemorySegment tokenInfo(long slot, Arena arena) throws DeviceException {
        MemorySegment info = arena.allocate(TOKEN_INFO_BYTES, Long.BYTES);
        library.call(Function.C_GetTokenInfo, slot, info.address());
        return info;
    }

    private void logIn(long slot, String pin) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            if ((tokenInfo(slot, arena).get(JAVA_LONG, FLAGS_OFFSET) & CKF_USER_PIN_FINAL_TRY) != 0) {
                throw new DeviceException(
                        "one more wrong PIN would lock the token, so none is tried; log in once with its own tool");
            }
            MemorySegment text = text(arena, pin);
            long code = library.attempt(Function.C_Login, handle, CKU_USER, text.address(), text.byteSize());
            if (code != 0 && code != CKR_USER_ALREADY_LOGGED_IN) throw new DeviceException("C_Login", code);
        }
    }

    /// Makes a pair whose private half can never be read or wrapped.
    void generate(String label) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment yes = arena.allocateFrom(JAVA_BYTE, (byte) 1);
            MemorySegment no = arena.allocate(JAVA_BYTE);
            MemorySegment name = text(arena, label);
            MemorySegment curve = arena.allocateFrom(JAVA_BYTE, HexFormat.of().parseHex(ED25519_OID));
            // Other tools tell by this which halves belong together.
            MemorySegment id = arena.allocateFrom(JAVA_BYTE, new SecureRandom().generateSeed(ID_BYTES));
            var open = Map.of(CKA_TOKEN, yes, CKA_LABEL, name, CKA_ID, id, CKA_VERIFY, yes, CKA_EC_PARAMS, curve);
            var secret = Map.ofEntries(
                    Map.entry(CKA_TOKEN, yes),
                    Map.entry(CKA_LABEL, name),
                    Map.entry(CKA_ID, id),
                    Map.entry(CKA_SIGN, yes),
                    Map.entry(CKA_DECRYPT, no),
                    Map.entry(CKA_UNWRAP, no),
                    Map.entry(CKA_PRIVATE, yes),
                    Map.entry(CKA_SENSITIVE, yes),
                    Map.entry(CKA_EXTRACTABLE, no));
            library.call(
                    Function.C_GenerateKeyPair,
                    handle,
                    mechanism(arena, CKM_EC_EDWARDS_KEY_PAIR_GEN),
                    template(arena, open).address(),
                    open.size(),
                    template(arena, secret).address(),
                    secret.size(),
                    arena.allocate(JAVA_LONG).address(),
                    arena.allocate(JAVA_LONG).address());
        }
    }

    PublicKey publicKey(String label) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment point = arena.allocate(2L * PublicKey.BYTES);
            MemorySegment wanted = template(arena, Map.of(CKA_EC_POINT, point));
            library.call(Function.C_GetAttributeValue, handle, find(CKO_PUBLIC_KEY, label), wanted.address(), 1);
            // Some libraries give the bare point, and others put DER's head of an octet or bit string before it.
            int length = Math.clamp(wanted.getAtIndex(JAVA_LONG, 2), PublicKey.BYTES, 2 * PublicKey.BYTES);
            return PublicKey.of(Arrays.copyOfRange(point.toArray(JAVA_BYTE), length - PublicKey.BYTES, length));
        }
    }

    long privateKey(String label) throws DeviceException {
        return find(CKO_PRIVATE_KEY, label);
    }

    Signature sign(long key, byte[] message) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            MemorySegment signature = arena.allocate(Signature.BYTES);
            library.call(Function.C_SignInit, handle, mechanism(arena, CKM_EDDSA), key);
            library.call(
                    Function.C_Sign,
                    handle,
                    arena.allocateFrom(JAVA_BYTE, message).address(),
                    message.length,
                    signature.address(),
                    arena.allocateFrom(JAVA_LONG, signature.byteSize()).address());
            return Signature.of(signature.toArray(JAVA_BYTE));
        }
    }

    void close() {
        library.attempt(Function.C_CloseSession, handle);
    }

    private long find(long kind, String label) throws DeviceException {
        try (var arena = Arena.ofConfined()) {
            var wanted = Map.of(
                    CKA_CLASS, arena.allocateFrom(JAVA_LONG, kind),
                    CKA_KEY_TYPE, arena.allocateFrom(JAVA_LONG, CKK_EC_EDWARDS),
                    CKA_LABEL, text(arena, label));
            library.call(
                    Function.C_FindObjectsInit, handle, template(arena, wanted).address(), wanted.size());
            MemorySegment next = arena.allocate(JAVA_LONG);
            MemorySegment count = arena.allocate(JAVA_LONG);
            var found = new ArrayList<Long>();
            // A library may hand out fewer than it has. Only an empty answer ends the search.
            while (found.size() < 2) {
                library.call(Function.C_FindObjects, handle, next.address(), 1, count.address());
                if (count.get(JAVA_LONG, 0) == 0) break;
                found.add(next.get(JAVA_LONG, 0));
            }
            library.call(Function.C_FindObjectsFinal, handle);
            if (found.size() == 1) return found.getFirst();
            String howMany = found.isEmpty() ? "no" : "more than one";
            throw new DeviceException("the token has " + howMany + " Ed25519 key with the label " + label);
        }
    }

    private static MemorySegment template(Arena arena, Map<Long, MemorySegment> attributes) {
        long[] fields = attributes.entrySet().stream()
                .flatMapToLong(each -> LongStream.of(
                        each.getKey(),
                        each.getValue().address(),
                        each.getValue().byteSize()))
                .toArray();
        return arena.allocateFrom(JAVA_LONG, fields);
    }

    private static long mechanism(Arena arena, long type) {
        return arena.allocateFrom(JAVA_LONG, type, 0, 0).address();
    }

    private static MemorySegment text(Arena arena, String text) {
        return arena.allocateFrom(JAVA_BYTE, text.getBytes(UTF_8));
    }
}
