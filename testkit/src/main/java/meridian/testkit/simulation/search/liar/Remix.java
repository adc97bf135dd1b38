package meridian.testkit.simulation.search.liar;

import static java.util.Objects.requireNonNullElse;

import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.act.Attestation;
import meridian.protocol.chain.Batch;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Signature;
import meridian.protocol.message.ConsensusMessage.Proposal;
import meridian.protocol.message.Message;
import meridian.protocol.message.Messages;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.testkit.adversary.Hands;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// Makes a message of any kind, or moves the fields of one to values near them, and signs again whatever the liars hold
/// the key for. It goes by the records' own components, so a new message or field is lied about from its first day.
final class Remix {
    /// Every kind of message, in an order that does not depend on the JVM.
    static final List<Class<?>> KINDS = variantsOf(Message.class);

    private enum Shift {
        ONE_UP,
        ONE_DOWN,
        UP,
        DOWN,
        ZERO,
        HUGE
    }

    private enum Edit {
        EMPTY,
        SHORTEN,
        REPEAT,
        REVERSE,
        ADD,
        CHANGE_ONE,
        CHANGE_ALL
    }

    /// What can be changed of a header, which is no record.
    record Place(long epoch, long view, long height, Hash parent, Descent descent) {}

    private final Notebook notebook;
    private final Keys keys;
    private final Hands hands;
    private final Dice dice;

    Remix(Notebook notebook, Keys keys, Hands hands, Dice dice) {
        this.notebook = notebook;
        this.keys = keys;
        this.hands = hands;
        this.dice = dice;
    }

    /// Null if the result could not go over the wire.
    @Nullable
    Message near(Message message, Taste taste) {
        return wellFormed(() -> near(message, message.getClass(), "", taste));
    }

    /// Null likewise, or if the liars lack some part of it.
    @Nullable
    Message invent(Class<?> kind) {
        return wellFormed(() -> invent(kind, ""));
    }

    private interface Attempt {
        @Nullable
        Object make() throws ReflectiveOperationException;
    }

    private static @Nullable Message wellFormed(Attempt attempt) {
        try {
            return attempt.make() instanceof Message made
                    ? Messages.decode(ByteBuffer.wrap(Messages.encode(made)))
                    : null;
        } catch (InvocationTargetException | RuntimeException _) {
            // A constructor, the encoder or the decoder refused it. Fuzzing covers those.
            return null;
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("a message's parts are not public", e);
        }
    }

    private @Nullable Object near(@Nullable Object value, Type type, String name, Taste taste)
            throws ReflectiveOperationException {
        return switch (value) {
            case null -> invent(type, name);
            case Long number -> shifted(number, taste);
            case Integer number -> (int) Math.min(shifted(number, taste), Integer.MAX_VALUE);
            case Boolean _ -> taste.likes("true", 0.5);
            case List<?> list -> edited(list, ((ParameterizedType) type).getActualTypeArguments()[0], name, taste);
            case Hash _, Bytes _, Batch _, String _ -> invent(value.getClass(), name);
            case Signature _ -> value;
            case Enum<?> constant ->
                taste.pick("is", List.of(constant.getDeclaringClass().getEnumConstants()));
            case BlockHeader header when header.version() > 1 -> moved(header, taste);
            case Signed<?> signed -> {
                Statement statement = (Statement) withFieldsNear((Record) signed.statement(), taste);
                int seat = keys.holds(signed.seat()) ? signed.seat() : keys.seatOf(hands.name());
                yield requireNonNullElse(keys.sign(seat, statement), signed);
            }
            case Record record -> signedAgain(withFieldsNear(record, taste));
            default -> value;
        };
    }

    private Object withFieldsNear(Record record, Taste taste) throws ReflectiveOperationException {
        RecordComponent[] parts = record.getClass().getRecordComponents();
        List<String> names = Stream.of(parts).map(RecordComponent::getName).toList();
        String changed = taste.pick("changes", names);
        var values = new @Nullable Object[parts.length];
        for (int i = 0; i < parts.length; i++) {
            String name = names.get(i);
            values[i] = parts[i].getAccessor().invoke(record);
            if (!name.equals(changed) && !taste.likes("and " + name, 0.15)) continue;
            boolean optional = parts[i].getAnnotatedType().isAnnotationPresent(Nullable.class);
            values[i] = optional && taste.likes("omits " + name, 0.4)
                    ? null
                    : near(values[i], parts[i].getGenericType(), name, taste.about(name));
        }
        return build(record.getClass(), values);
    }

    private Object signedAgain(Object value) {
        if (value instanceof Attestation.Signed it) return requireNonNullElse(keys.sign(it.statement(), hands), it);
        if (!(value instanceof Proposal it)) return value;
        Signed<Vote> signed = keys.sign(it.seat(), it.header().vote(Vote.Kind.PROPOSE));
        return signed == null ? it : new Proposal(it.header(), signed.signature());
    }

    private BlockHeader moved(BlockHeader was, Taste taste) throws ReflectiveOperationException {
        var to = (Place)
                withFieldsNear(new Place(was.epoch(), was.view(), was.height(), was.parent(), was.descent()), taste);
        return new BlockHeader(
                to.epoch, to.view, to.height, to.parent, was.timeMillis(), was.batches(), was.acts(), to.descent);
    }

    private static long shifted(long number, Taste taste) {
        long room = Long.MAX_VALUE - Math.max(0, number);
        return switch (taste.pick("goes", List.of(Shift.values()))) {
            case ONE_UP -> number + Math.min(1, room);
            case ONE_DOWN -> Math.max(0, number - 1);
            case UP -> number + Math.min(distance(taste), room);
            case DOWN -> Math.max(0, number - distance(taste));
            case ZERO -> 0;
            case HUGE -> Long.MAX_VALUE - taste.pick("below the top", List.of(0, 1, Integer.MAX_VALUE));
        };
    }

    /// In blocks, milliseconds or nanoseconds.
    private static long distance(Taste taste) {
        return taste.scale("by", 2, taste.pick("within", List.of(16L, 2000L, 10_000_000_000L)));
    }

    private List<?> edited(List<?> list, Type element, String name, Taste taste) throws ReflectiveOperationException {
        var copy = new ArrayList<@Nullable Object>(list);
        switch (list.isEmpty() ? Edit.ADD : taste.pick("edit", List.of(Edit.values()))) {
            case EMPTY -> copy.clear();
            case SHORTEN -> copy.remove(dice.nextInt(copy.size()));
            case REPEAT -> copy.addAll(Collections.nCopies((int) taste.scale("times", 1, 16), list.getLast()));
            case REVERSE -> Collections.reverse(copy);
            case ADD -> copy.add(invent(element, name));
            case CHANGE_ONE -> {
                int at = dice.nextInt(copy.size());
                copy.set(at, near(list.get(at), element, name, taste.about("each")));
            }
            case CHANGE_ALL -> {
                for (int at = 0; at < copy.size(); at++)
                    copy.set(at, near(list.get(at), element, name, taste.about("each")));
            }
        }
        return copy;
    }

    /// A value that fits the present, by its type and the name of its field.
    private @Nullable Object invent(Type type, String name) throws ReflectiveOperationException {
        if (type instanceof ParameterizedType generic) return invent(generic, name);
        if (!(type instanceof Class<?> kind)) return invent(Statement.class, name);
        if (kind == long.class || kind == Long.class) return number(name);
        if (kind == int.class) return name.equals("version") ? 2 : dice.nextInt(4);
        if (kind == boolean.class) return dice.nextBoolean();
        if (kind == String.class) return dice.pick(members()).name();
        if (kind == Hash.class) return hash(name);
        if (kind == Bytes.class) return bytes();
        if (kind == Batch.class) return notebook.batches.isEmpty() ? null : Notebook.recent(notebook.batches, dice);
        if (kind == BlockHeader.class) return block();
        if (kind == Signature.class) return new Signature(new Bytes(dice.bytes(Signature.BYTES)));
        if (kind.isEnum()) return dice.pick(List.of(kind.getEnumConstants()));
        if (kind.isSealed()) return invent(dice.pick(variantsOf(kind)), name);
        if (!kind.isRecord()) return null;
        RecordComponent[] parts = kind.getRecordComponents();
        var values = new @Nullable Object[parts.length];
        for (int i = 0; i < parts.length; i++) {
            boolean omitted = parts[i].getAnnotatedType().isAnnotationPresent(Nullable.class)
                    && (dice.nextBoolean() || name.equals(parts[i].getName()));
            values[i] = omitted ? null : invent(parts[i].getGenericType(), parts[i].getName());
        }
        return signedAgain(build(kind, values));
    }

    private @Nullable Object invent(ParameterizedType type, String name) throws ReflectiveOperationException {
        Type argument = type.getActualTypeArguments()[0];
        if (type.getRawType() == List.class) {
            var list = new ArrayList<@Nullable Object>();
            while (dice.nextBoolean()) list.add(invent(argument, name));
            return list;
        }
        if (type.getRawType() == Signed.class)
            return invent(argument, name) instanceof Statement it ? keys.sign(keys.seatOf(hands.name()), it) : null;
        return argument == Vote.class
                ? notebook.gathered(dice.pick(List.of(Vote.Kind.NOTARIZE, Vote.Kind.FINALIZE)), dice)
                : null;
    }

    private long number(String name) {
        if (name.equals("epoch")) return notebook.epoch;
        if (name.equals("view")) return notebook.view;
        if (name.endsWith("Millis")) return notebook.wallMillis;
        return Math.max(0, notebook.executedHeight + 4 - dice.scale(1, notebook.executedHeight + 4));
    }

    private Hash hash(String name) {
        if (name.startsWith("batch") && !notebook.batches.isEmpty())
            return Notebook.recent(notebook.batches, dice).hash();
        BlockHeader block = block();
        if (block == null || dice.chance(0.1)) return new Hash(dice.nextLong(), 0, 0, 0);
        return name.equals("lineage") ? block.descent().lineage() : block.hash();
    }

    private Bytes bytes() {
        return notebook.acts.isEmpty() || dice.nextBoolean()
                ? new Bytes(dice.bytes((int) dice.scale(1, 4096)))
                : Notebook.recent(notebook.acts, dice);
    }

    private @Nullable BlockHeader block() {
        List<BlockHeader> among =
                notebook.composed.isEmpty() || dice.nextBoolean() ? notebook.proposed : notebook.composed;
        return among.isEmpty() ? null : Notebook.recent(among, dice);
    }

    private List<Member> members() {
        return hands.roster().committee().members();
    }

    private static Object build(Class<?> record, @Nullable Object[] values) throws ReflectiveOperationException {
        Class<?>[] types = Arrays.stream(record.getRecordComponents())
                .map(RecordComponent::getType)
                .toArray(Class<?>[]::new);
        return record.getDeclaredConstructor(types).newInstance(values);
    }

    private static List<Class<?>> variantsOf(Class<?> type) {
        if (!type.isSealed()) return List.of(type);
        return Stream.of(type.getPermittedSubclasses())
                .sorted(Comparator.comparing(Class::getName))
                .flatMap(variant -> variantsOf(variant).stream())
                .toList();
    }
}
