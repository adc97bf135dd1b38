package meridian.replica.membership;

import java.util.List;
import meridian.protocol.act.Enactment;
import meridian.protocol.committee.Member;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the rules remember beside the roster.
///
/// @param answerable every key that has held a seat and has been neither convicted nor pardoned
/// @param allowances the rate limits, in ticks
/// @param executed the proposals that have taken effect, until they expire
/// @param enactments the latest acts, oldest first
record Records(
        List<Member> answerable,
        Deadlines allowances,
        Deadlines executed,
        RulesVersion rules,
        List<Enactment> enactments)
        implements Writable {
    static final int MAX_ENACTMENTS = 4096;

    static Records founding(Genesis genesis) {
        return new Records(
                genesis.roster().committee().members(),
                Deadlines.NONE,
                Deadlines.NONE,
                RulesVersion.founding(genesis),
                List.of());
    }

    static Records read(Reader in) {
        return new Records(
                in.list(Integer.MAX_VALUE, Member::read),
                Deadlines.read(in),
                Deadlines.read(in),
                RulesVersion.read(in),
                in.list(MAX_ENACTMENTS, Enactment::read));
    }

    @Override
    public void write(Writer out) {
        out.list(answerable).put(allowances).put(executed).put(rules).list(enactments);
    }
}
