package meridian.protocol.act;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// Who leaves the committee at the end of one epoch, and who joins it. If they are as many, each newcomer replaces the
/// member at its place in the other list.
public record Reseating(List<String> leaving, List<String> joining) implements Writable {
    public Reseating {
        leaving = List.copyOf(leaving);
        joining = List.copyOf(joining);
    }

    public static Reseating between(Committee before, Committee after) {
        return new Reseating(seatedOnlyIn(before, after), seatedOnlyIn(after, before));
    }

    public boolean isEmpty() {
        return leaving.isEmpty() && joining.isEmpty();
    }

    public boolean keepsSize() {
        return leaving.size() == joining.size();
    }

    /// The names of those who then sit.
    public List<String> appliedTo(Committee committee) {
        var staying = committee.members().stream().map(Member::name).filter(name -> !leaving.contains(name));
        return Stream.concat(staying, joining.stream()).toList();
    }

    public Hash hash() {
        return Sha256.of("reseating/1", this);
    }

    public static Reseating read(Reader in) {
        return new Reseating(in.list(Committee.MAX_SIZE, Names::read), in.list(Committee.MAX_SIZE, Names::read));
    }

    @Override
    public void write(Writer out) {
        out.list(leaving, Writer::text).list(joining, Writer::text);
    }

    private static List<String> seatedOnlyIn(Committee one, Committee other) {
        return one.members().stream()
                .map(Member::name)
                .filter(name -> other.seatOf(name) == Committee.NO_SEAT)
                .toList();
    }
}
