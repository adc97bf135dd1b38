package meridian.protocol.committee;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The 3f+1 members of one epoch, in office from `firstHeight`. A member's seat is its position in the list.
public record Committee(long epoch, long firstHeight, List<Member> members) implements Writable {
    public static final int MAX_SIZE = 61;
    public static final int NO_SEAT = -1;

    public Committee {
        members = List.copyOf(members);
        require(members.size() % 3 == 1 && members.size() <= MAX_SIZE, "a committee has 3f+1 members, at most 61");
        require(distinct(members, Member::name) && distinct(members, Member::bank), "a bank holds at most one seat");
        require(distinct(members, Member::votingKey), "two members share a voting key");
    }

    public int size() {
        return members.size();
    }

    /// The number of liars tolerated: f.
    public int faults() {
        return faultsOf(size());
    }

    public int quorum() {
        return quorumOf(size());
    }

    public static int faultsOf(int seats) {
        return seats / 3;
    }

    public static int quorumOf(int seats) {
        return 2 * faultsOf(seats) + 1;
    }

    public Member member(int seat) {
        return members.get(seat);
    }

    /// Views count from 1.
    public int leaderSeat(long view) {
        return Math.floorMod(view - 1, size());
    }

    public int seatOf(String name) {
        for (int seat = 0; seat < size(); seat++) {
            if (member(seat).name().equals(name)) return seat;
        }
        return NO_SEAT;
    }

    /// The next epoch's committee. The seats turn so that the present leader, who is known to work, leads first,
    /// and the newcomers lead last.
    public Committee next(List<String> leaving, List<Member> joining, int leaderSeat, long nextFirstHeight) {
        var next = new ArrayList<>(members);
        Collections.rotate(next, -leaderSeat);
        next.removeIf(member -> leaving.contains(member.name()));
        next.addAll(joining);
        return new Committee(epoch + 1, nextFirstHeight, next);
    }

    /// The same members in the next epoch, with the seats turned as in [#next].
    public Committee renewed(int leaderSeat, long nextFirstHeight) {
        return next(List.of(), List.of(), leaderSeat, nextFirstHeight);
    }

    public static Committee read(Reader in) {
        return new Committee(in.u64(), in.u64(), in.list(MAX_SIZE, Member::read));
    }

    @Override
    public void write(Writer out) {
        out.u64(epoch).u64(firstHeight).list(members);
    }

    private static boolean distinct(List<Member> members, Function<Member, Object> field) {
        return members.stream().map(field).distinct().count() == members.size();
    }
}
