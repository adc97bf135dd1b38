package meridian.client;

import java.util.List;
import java.util.stream.IntStream;

/// An [Answer] for each operation of one submission, in order. All but [#get] and [#toList] read without allocating.
public interface Answers {
    int size();

    Status status(int position);

    String reason(int position);

    long height(int position);

    int index(int position);

    boolean replayed(int position);

    Basis basis(int position);

    default boolean unused(int position) {
        return false;
    }

    default Answer get(int position) {
        return new Answer(
                status(position),
                reason(position),
                height(position),
                index(position),
                replayed(position),
                basis(position),
                unused(position));
    }

    default List<Answer> toList() {
        return IntStream.range(0, size()).mapToObj(this::get).toList();
    }
}
