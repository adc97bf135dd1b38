package meridian.testkit.formats;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Field;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Signable;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Operations;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// One way from bytes to a value and back.
///
/// @param tags the first bytes that it knows, if it is a family of variants
record Codec(Function<Reader, Object> read, Function<Object, byte[]> write, List<Integer> tags) {
    static final String OPERATIONS = "protocol.Operations";

    /// Every family of variants and every type that reads itself, by [Product#nameOf].
    static SortedMap<String, Codec> all() {
        var codecs = new TreeMap<String, Codec>();
        for (Class<?> type : Product.CLASSES) {
            if (type.isRecord() && Signable.class.isAssignableFrom(type))
                codecs.put(Product.nameOf(type), byComponents(type, codecs));
            for (Method method : type.getDeclaredMethods()) {
                if (readsItself(type, method)) codecs.put(Product.nameOf(type), reading(method));
            }
            for (Field field : type.getDeclaredFields()) {
                if (field.getType() == Variants.class && Modifier.isStatic(field.getModifiers()))
                    codecs.put(Product.nameOf(type) + "." + field.getName(), family(field));
            }
        }
        codecs.put(Product.nameOf(Messages.class), messages());
        codecs.put(
                OPERATIONS,
                new Codec(
                        in -> new Packed(Operations.unpack(0, in.raw(in.remaining()))),
                        value -> Operations.pack(0, ((Packed) value).operations()),
                        List.of()));
        return codecs;
    }

    record Packed(List<Operation> operations) {}

    Object decode(byte[] bytes) {
        return Reader.decode(bytes, read);
    }

    private static boolean readsItself(Class<?> type, Method method) {
        return method.getName().equals("read")
                && Modifier.isStatic(method.getModifiers())
                && method.getReturnType() == type
                && Writable.class.isAssignableFrom(type)
                && Arrays.equals(method.getParameterTypes(), new Class<?>[] {Reader.class});
    }

    /// What is only signed has no reader. This one reads a record's components in their order.
    private static Codec byComponents(Class<?> record, Map<String, Codec> codecs) {
        Class<?>[] types = Arrays.stream(record.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        Function<Reader, Object> read = in -> {
            Object[] components = Arrays.stream(types)
                    .map(type -> component(type, in, codecs))
                    .toArray();
            try {
                var constructor = record.getDeclaredConstructor(types);
                constructor.setAccessible(true);
                return constructor.newInstance(components);
            } catch (ReflectiveOperationException e) {
                throw new MalformedException(String.valueOf(e.getCause()));
            }
        };
        return new Codec(read, value -> ((Writable) value).encoded(), List.of());
    }

    private static Object component(Class<?> type, Reader in, Map<String, Codec> codecs) {
        if (type == long.class) return in.i64();
        if (type == int.class) return in.u32();
        if (type == String.class) return in.text(Short.MAX_VALUE);
        if (type.isEnum()) return in.oneOf(type.getEnumConstants());
        Codec codec = type.getName().startsWith("meridian.") ? codecs.get(Product.nameOf(type)) : null;
        if (codec == null) throw new MalformedException("nothing reads a " + type);
        return codec.read().apply(in);
    }

    private static Codec reading(Method method) {
        return new Codec(in -> call(method, in), value -> ((Writable) value).encoded(), List.of());
    }

    @SuppressWarnings("unchecked")
    private static Codec family(Field field) {
        var variants = (Variants<Writable>) requireNonNull(Product.valueOf(field, null));
        Function<Object, byte[]> write = value -> {
            var out = new Writer();
            variants.write(out, (Writable) value);
            return out.toBytes();
        };
        return new Codec(variants::read, write, tagsOf(variants::read));
    }

    private static Codec messages() {
        try {
            Method read = Messages.class.getDeclaredMethod("read", Reader.class);
            return new Codec(
                    in -> call(read, in), value -> Messages.encode((Message) value), tagsOf(in -> call(read, in)));
        } catch (NoSuchMethodException e) {
            throw new LinkageError("the reader of messages has moved", e);
        }
    }

    private static List<Integer> tagsOf(Function<Reader, Object> read) {
        var tags = new ArrayList<Integer>();
        IntStream.range(0, 256).forEach(tag -> {
            try {
                var _ = read.apply(new Reader(new byte[] {(byte) tag}));
                tags.add(tag);
            } catch (MalformedException e) {
                if (!String.valueOf(e.getMessage()).startsWith("unknown ")) tags.add(tag);
            }
        });
        return tags;
    }

    private static Object call(Method read, Reader in) {
        try {
            read.setAccessible(true);
            return read.invoke(null, in);
        } catch (InvocationTargetException e) {
            if (e.getCause() instanceof RuntimeException refusal) throw refusal;
            throw new LinkageError(read.toString(), e);
        } catch (IllegalAccessException e) {
            throw new LinkageError(read.toString(), e);
        }
    }
}
