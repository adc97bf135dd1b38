package meridian.replica.post;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import meridian.protocol.committee.Peer;
import meridian.protocol.message.ClientMessage;
import meridian.protocol.message.PostMessage;
import meridian.protocol.message.PostMessage.Carry;
import meridian.protocol.wire.Bytes;
import meridian.replica.post.PostOffice.Duty;
import org.junit.jupiter.api.Test;

class PostOfficeTest {
    private static final Bytes QUARTER_MIB = new Bytes(new byte[256 << 10]);

    private long nanos;
    private int carried;
    private int answers;
    private Duty duty = Duty.STANDBY;
    private boolean hasNewForms;
    private final List<Peer> knockedAt = new ArrayList<>();
    private final PostOffice office = new PostOffice(
            () -> nanos,
            (to, message) -> {
                carried += message instanceof Carry ? 1 : 0;
                answers += message instanceof PostMessage.Listening ? 1 : 0;
                if (message instanceof PostMessage.Knock) knockedAt.add(to);
            },
            () -> duty,
            () -> hasNewForms);

    /// How many MiB get through, of 64 sent at once.
    private int flood(int from, int to) {
        office.receive(new Peer.Gateway(to, 1), new PostMessage.Listen(7));
        carried = 0;
        for (int i = 0; i < 256; i++) office.receive(new Peer.Gateway(from, 1), new Carry(to, 5, 7, QUARTER_MIB));
        return carried / 4;
    }

    @Test
    void knocksReachOnlyTheirBanksWriterSeldomAndNotBeforeTheSwitch() {
        var writer = new Peer.Gateway(1, 2);
        for (var each : List.of(new Peer.Gateway(1, 1), writer, new Peer.Gateway(2, 1)))
            office.receive(each, new ClientMessage.Subscribe(0));
        office.receive(new Peer.Gateway(0, 1), new PostMessage.Knock(1));
        assertEquals(List.of(), knockedAt);

        hasNewForms = true;
        for (int bank : List.of(1, 1, 9, 1)) office.receive(new Peer.Gateway(0, 1), new PostMessage.Knock(bank));
        assertEquals(List.of(writer), knockedAt);
    }

    @Test
    void aPairASenderAndAllTogetherEachHaveABound() {
        assertEquals(List.of(8, 0, 8, 0), List.of(flood(0, 1), flood(0, 1), flood(0, 2), flood(0, 3)));
        assertEquals(48, IntStream.range(1, 20).map(sender -> flood(sender, 0)).sum());
        nanos += Duration.ofSeconds(1).toNanos();
        assertEquals(8, flood(0, 1));
    }

    @Test
    void aStandbyThatTakesASeatFallsSilentAndCarriesOnUntilGatewaysHaveLeft() {
        assertEquals(8, flood(0, 1));
        duty = Duty.MEMBER;
        assertEquals(8, flood(2, 3));
        assertEquals(1, answers);

        nanos += Duration.ofSeconds(3).toNanos();
        assertEquals(1, flood(4, 5));
        assertEquals(2, answers);
    }

    @Test
    void aStandbyThatIsBehindRelaysNothingAfterThatNotice() {
        assertEquals(8, flood(0, 1));
        duty = Duty.NONE;
        assertEquals(8, flood(2, 3));
        nanos += Duration.ofSeconds(3).toNanos();

        assertEquals(0, flood(2, 3));
        assertEquals(1, answers);
    }

    @Test
    void aStrainedMemberGivesNoNotice() {
        duty = Duty.MEMBER;
        assertEquals(1, flood(0, 1));
        duty = Duty.NONE;

        assertEquals(0, flood(2, 1));
    }
}
