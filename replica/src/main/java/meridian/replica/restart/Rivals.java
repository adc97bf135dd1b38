package meridian.replica.restart;

import java.util.List;
import java.util.stream.Stream;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.vote.ResultCertificate;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What a bank can show of other branches than the one that it reports. None of it is known to be valid.
///
/// @param forks those that its nodes have heard of
/// @param abandoned for each node or gateway whose data it has set aside, some of the certificates that it held
public record Rivals(List<LedgerFork> forks, List<List<ResultCertificate>> abandoned) implements Writable {
    public static final Rivals NONE = new Rivals(List.of(), List.of());

    public static Rivals ofForks(List<LedgerFork> forks) {
        return new Rivals(forks, List.of());
    }

    public static Rivals ofAbandoned(List<ResultCertificate> branch) {
        return branch.isEmpty() ? NONE : new Rivals(List.of(), List.of(branch));
    }

    public Rivals and(Rivals more) {
        return new Rivals(
                Stream.concat(forks.stream(), more.forks.stream()).distinct().toList(),
                Stream.concat(abandoned.stream(), more.abandoned.stream())
                        .distinct()
                        .toList());
    }

    public static Rivals read(Reader in) {
        return new Rivals(
                in.list(Integer.MAX_VALUE, LedgerFork::read),
                in.list(Integer.MAX_VALUE, branch -> branch.list(Integer.MAX_VALUE, ResultCertificate.VARIANTS::read)));
    }

    @Override
    public void write(Writer out) {
        out.list(forks).list(abandoned, (each, branch) -> each.list(branch, ResultCertificate.VARIANTS::write));
    }
}
