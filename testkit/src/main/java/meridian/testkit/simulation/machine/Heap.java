package meridian.testkit.simulation.machine;

import java.lang.reflect.Array;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/// Estimates one simulated process's memory, by walking all that its program can reach. The processes share a JVM, so
/// that cannot be asked, and its answer would not follow from the seed.
///
/// The walk stops at the simulator's own objects, and sees the JDK's only through their public methods.
final class Heap {
    private static final int HEADER_BYTES = 16;
    private static final int FIELD_BYTES = 8;
    private static final int ENTRY_BYTES = 32;

    private static final ClassValue<List<Field>> FIELDS = new ClassValue<>() {
        @Override
        protected List<Field> computeValue(Class<?> type) {
            var fields = new ArrayList<Field>();
            for (Class<?> owner = type; isProduct(owner); owner = owner.getSuperclass()) {
                for (Field field : owner.getDeclaredFields()) {
                    if (Modifier.isStatic(field.getModifiers())) continue;
                    field.setAccessible(true);
                    fields.add(field);
                }
            }
            return fields;
        }
    };

    private final Set<Object> seen = Collections.newSetFromMap(new IdentityHashMap<>());
    private final Deque<Object> unvisited = new ArrayDeque<>();

    private Heap() {}

    static long bytesReachableFrom(Collection<?> roots) {
        var heap = new Heap();
        roots.forEach(heap::reach);
        long bytes = 0;
        while (!heap.unvisited.isEmpty()) bytes += HEADER_BYTES + heap.visit(heap.unvisited.pop());
        return bytes;
    }

    private static boolean isProduct(Class<?> type) {
        return type.getName().startsWith("meridian.") && !type.getName().startsWith("meridian.testkit.");
    }

    private void reach(@Nullable Object object) {
        if (object != null && seen.add(object)) unvisited.push(object);
    }

    /// Returns the bytes of the object's own content.
    private long visit(Object object) {
        return switch (object) {
            case byte[] bytes -> bytes.length;
            case int[] ints -> (long) Integer.BYTES * ints.length;
            case Object[] references -> reachAll(Arrays.asList(references), Integer.BYTES);
            case Object array when array.getClass().isArray() -> (long) FIELD_BYTES * Array.getLength(array);
            case Object own when isProduct(own.getClass()) -> visitFields(own);
            case Collection<?> elements -> reachAll(elements, FIELD_BYTES);
            case Map<?, ?> map -> reachAll(map.keySet(), ENTRY_BYTES) + reachAll(map.values(), 0);
            case Optional<?> optional -> reachAll(optional.stream().toList(), FIELD_BYTES);
            case AtomicReference<?> reference -> reachAll(Collections.singleton(reference.get()), FIELD_BYTES);
            case AtomicReferenceArray<?> array -> {
                for (int i = 0; i < array.length(); i++) reach(array.get(i));
                yield (long) Integer.BYTES * array.length();
            }
            case ByteBuffer buffer -> buffer.capacity();
            case BitSet bits -> bits.size() / Byte.SIZE;
            case String text -> text.length();
            default -> FIELD_BYTES;
        };
    }

    private long reachAll(Collection<?> elements, int bytesEach) {
        elements.forEach(this::reach);
        return (long) bytesEach * elements.size();
    }

    private long visitFields(Object object) {
        List<Field> fields = FIELDS.get(object.getClass());
        try {
            for (Field field : fields) {
                if (!field.getType().isPrimitive()) reach(field.get(object));
            }
        } catch (IllegalAccessException e) {
            throw new LinkageError("a field that was made accessible is not", e);
        }
        return (long) FIELD_BYTES * fields.size();
    }
}
