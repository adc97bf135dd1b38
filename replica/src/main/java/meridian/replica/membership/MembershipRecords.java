package meridian.replica.membership;

import java.util.ArrayList;
import java.util.List;
import meridian.protocol.act.Enactment;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// What the rules remember beside the roster.
///
/// @param answerable the keys that have held a seat and have been neither convicted nor pardoned
/// @param allowances the rate limits, in ticks
/// @param executed the proposals that have taken effect, until they expire
/// @param enactments the latest acts, oldest first
record MembershipRecords(
        List<Member> answerable,
        Deadlines allowances,
        Deadlines executed,
        RulesVersion rules,
        List<Enactment> enactments)
        implements Writable {
    static final int MAX_ENACTMENTS = 4096;

    // From version 2 of the rules these keep the records under 4 MiB, so that a manifest always fits in a message.
    static final int MAX_ENACTMENT_BYTES = 1 << 20;
    static final int MAX_ANSWERABLE = 4096;
    static final int MAX_EXECUTED = 20_480;

    static MembershipRecords founding(Genesis genesis) {
        return new MembershipRecords(
                genesis.roster().committee().members(),
                Deadlines.NONE,
                Deadlines.NONE,
                RulesVersion.founding(genesis),
                List.of());
    }

    /// Without the oldest acts, and the keys that left office longest ago. Liars need months to push a key out, and a
    /// proof takes seconds.
    MembershipRecords bounded(Committee inOffice) {
        int excess = answerable.size() - MAX_ANSWERABLE;
        var keys = new ArrayList<Member>();
        for (Member member : answerable) {
            if (excess > 0 && !inOffice.members().contains(member)) excess--;
            else keys.add(member);
        }
        int first = enactments.size();
        for (long bytes = 0; first > 0; first--) {
            bytes += enactments.get(first - 1).encoded().length;
            if (bytes > MAX_ENACTMENT_BYTES) break;
        }
        return new MembershipRecords(
                List.copyOf(keys),
                allowances,
                executed,
                rules,
                List.copyOf(enactments.subList(first, enactments.size())));
    }

    static MembershipRecords read(Reader in) {
        return new MembershipRecords(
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
