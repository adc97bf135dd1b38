package meridian.testkit.scenario;

import static java.util.Objects.requireNonNull;

import java.lang.reflect.Modifier;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import meridian.protocol.chain.BlockHeader;
import meridian.protocol.chain.Descent;
import meridian.protocol.chain.Opening;
import meridian.protocol.message.Message;
import meridian.protocol.vote.Certificate;
import meridian.protocol.vote.Nullification;
import meridian.protocol.vote.Nullify;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Statement;
import org.jspecify.annotations.Nullable;

/// Rewrites the signatures of every certificate and nullification in a message, however deep it lies. It walks the
/// records by reflection, so a new kind of message is covered without anyone remembering to add it.
record Spoiler(UnaryOperator<List<Signed<?>>> change) {
    Message spoil(Message message) {
        return (Message) requireNonNull(rewrite(message));
    }

    private @Nullable Object rewrite(@Nullable Object value) {
        return switch (value) {
            case Certificate<?> certificate -> rewrite(certificate);
            case Nullification nullification -> rewrite(nullification);
            case BlockHeader header when header.version() > 1 -> rewrite(header);
            case List<?> list -> list.stream().map(this::rewrite).toList();
            case Record record when Modifier.isPublic(record.getClass().getModifiers()) -> rebuild(record);
            case null, default -> value;
        };
    }

    private <S extends Statement> Certificate<S> rewrite(Certificate<S> certificate) {
        var signatures = change.apply(List.copyOf(certificate.signed())).stream()
                .map(signed -> new Certificate.SeatSignature(signed.seat(), signed.signature()))
                .toList();
        return new Certificate<>(certificate.statement(), signatures);
    }

    private Nullification rewrite(Nullification nullification) {
        var votes = change.apply(List.copyOf(nullification.votes())).stream()
                .map(signed -> new Signed<>((Nullify) signed.statement(), signed.seat(), signed.signature()))
                .toList();
        return new Nullification(votes, nullification.notarization());
    }

    private BlockHeader rewrite(BlockHeader header) {
        Descent was = header.descent();
        if (was.opening() == null) return header;
        var opening = new Opening(
                rewrite(was.opening().nullification()), was.opening().trails());
        var descent = new Descent(was.proposer(), was.successor(), was.ancestors(), opening.lineage(), opening);
        return new BlockHeader(
                header.epoch(),
                header.view(),
                header.height(),
                header.parent(),
                header.timeMillis(),
                header.batches(),
                header.acts(),
                descent);
    }

    private Object rebuild(Record record) {
        RecordComponent[] components = record.getClass().getRecordComponents();
        try {
            var values = new ArrayList<@Nullable Object>();
            for (RecordComponent component : components)
                values.add(rewrite(component.getAccessor().invoke(record)));
            Class<?>[] types =
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            return record.getClass().getConstructor(types).newInstance(values.toArray());
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("cannot rebuild " + record.getClass(), e);
        }
    }
}
