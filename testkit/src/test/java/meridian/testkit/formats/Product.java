package meridian.testkit.formats;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.constantpool.StringEntry;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import meridian.protocol.wire.Writable;
import org.jspecify.annotations.Nullable;

/// What the compiled product says of its own encodings.
final class Product {
    static final List<Class<?>> CLASSES = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS).importPackages("meridian").stream()
                    .filter(type -> !type.getName().startsWith("meridian.testkit."))
                    // These load only with the vector module.
                    .filter(type -> !type.getPackageName().equals("meridian.node.hashing"))
                    .sorted(Comparator.comparing(JavaClass::getName))
                    .<Class<?>>map(JavaClass::reflect)
                    .toList();

    /// A purpose such as `vote/1`, or a file's format such as `meridian-node/1`.
    private static final Pattern VERSIONED = Pattern.compile("[a-z][a-z0-9.-]*/[0-9]+");

    private Product() {}

    /// Such as `client.Errand.Submit`. It leaves out the package, so that a class may move within its module.
    static String nameOf(Class<?> type) {
        String module = type.getName().split("\\.", -1)[1];
        return module + type.getName().substring(type.getPackageName().length()).replace('$', '.');
    }

    /// Every type that has an encoding, every versioned purpose or format, and every number of a version.
    static SortedSet<String> names() {
        var names = new TreeSet<String>();
        for (Class<?> type : CLASSES) {
            if (Writable.class.isAssignableFrom(type) && !type.isInterface() && !type.isAnonymousClass())
                names.add(nameOf(type));
            for (Field field : type.getDeclaredFields()) {
                if (isVersion(field)) names.add(nameOf(type) + "." + field.getName() + "=" + valueOf(field, null));
            }
            for (var entry : ClassFile.of().parse(bytesOf(type)).constantPool()) {
                if (entry instanceof StringEntry text
                        && VERSIONED.matcher(text.stringValue()).matches()) names.add(text.stringValue());
            }
        }
        return names;
    }

    private static boolean isVersion(Field field) {
        return Modifier.isStatic(field.getModifiers())
                && field.getType().isPrimitive()
                && field.getName().matches(".*(VERSION|FORMAT|LATEST|MAGIC)");
    }

    static List<String> constantsOf(Class<?> type) {
        return Arrays.stream(type.getEnumConstants())
                .map(constant -> ((Enum<?>) constant).name())
                .toList();
    }

    /// A field of a decoded value. An element of a list counts as the list's field.
    record Part(Field field, @Nullable Object value) {}

    static void visit(Object value, Consumer<Part> visitor) {
        if (value instanceof Enum<?> || !value.getClass().getName().startsWith("meridian.")) return;
        for (Field field : value.getClass().getDeclaredFields()) {
            if (Modifier.isStatic(field.getModifiers())) continue;
            Object held = valueOf(field, value);
            var parts = new ArrayList<@Nullable Object>();
            if (held instanceof Iterable<?> elements) elements.forEach(parts::add);
            else parts.add(held);
            for (Object part : parts) {
                visitor.accept(new Part(field, part));
                if (part != null) visit(part, visitor);
            }
        }
    }

    static @Nullable Object valueOf(Field field, @Nullable Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException e) {
            throw new LinkageError(field.toString(), e);
        }
    }

    private static byte[] bytesOf(Class<?> type) {
        try (InputStream in = Objects.requireNonNull(
                type.getResourceAsStream("/" + type.getName().replace('.', '/') + ".class"))) {
            return in.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
