package meridian.gateway.courier;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertInstanceOf;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import meridian.gateway.courier.ConsignmentState.Mark;
import meridian.gateway.courier.CourierCaller.Goal;
import meridian.gateway.courier.CourierCaller.Standing;
import meridian.gateway.letter.Reach;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Spool;
import meridian.protocol.wire.Bytes;
import org.junit.jupiter.api.Test;

/// One return's message, in a world whose disks, ledger and other gateways answer late, in any order, or fail.
class ConsignmentTest {
    private static final long SECOND = 1_000_000_000;
    private static final Consignment.Text TEXT = new Consignment.Text(new Bytes(new byte[] {1}), new UUID(1, 1));
    private static final Spool.Item ITEM = new Spool.Item(Spool.Side.PAID, 1, new Ticket.Ref(1, 1), 1, 1);

    private static final List<Class<?>> ORDER = List.of(
            ConsignmentState.Intended.class,
            ConsignmentState.Doubted.class,
            ConsignmentState.Paid.class,
            ConsignmentState.Safe.class,
            ConsignmentState.Taken.class,
            ConsignmentState.Gone.class);

    @Test
    void noSenderStopsBeforeTwoDisksAndTheMarkAndEveryMessageEndsOnceFaultsDo() {
        int stopped = 0;
        for (int seed = 0; seed < 3000; seed++) stopped += new Run(seed).play();
        assertTrue(stopped > 1000, "only " + stopped + " senders were told to stop");
    }

    private static final class Run {
        private record Planned(long nanos, long number, Supplier<ConsignmentEvent> event) {}

        private final String seed;
        private final SplittableRandom dice;
        private final PriorityQueue<Planned> agenda =
                new PriorityQueue<>(Comparator.comparingLong(Planned::nanos).thenComparingLong(Planned::number));
        private final List<CourierCaller> untold = new ArrayList<>();
        private final Consignment consignment;
        private final boolean isLeft;
        private long nanos;
        private long planned;
        private int stopped;
        private boolean isKnownPaid;
        private boolean isWritten;
        private boolean isShelved;
        private boolean isElsewhere;
        private boolean isTaken;
        private boolean isMarked;
        private boolean wasBarred;

        Run(int number) {
            seed = "seed " + number;
            dice = new SplittableRandom(number);
            isLeft = dice.nextBoolean();
            isWritten = isLeft;
            consignment = new Consignment(ITEM, isLeft ? null : TEXT, this::carryOut);
        }

        int play() {
            if (!isLeft) ask(new ConsignmentEvent.Intend(TEXT), Goal.WRITTEN);
            plan(dice.nextBoolean() ? 0 : dice.nextLong(20 * SECOND), ConsignmentEvent.Turn::new);
            for (int i = 0; i < 6; i++) plan(dice.nextLong(30 * SECOND), this::somethingHappens);
            plan(60 * SECOND, () -> heard(Reach.TAKEN, true));
            while (!agenda.isEmpty() && nanos < 600 * SECOND) {
                Planned next = agenda.remove();
                nanos = next.nanos;
                give(next.event.get());
            }
            assertInstanceOf(ConsignmentState.Gone.class, consignment.state(), seed);
            assertEquals(List.of(), untold, seed);
            return stopped;
        }

        private ConsignmentEvent somethingHappens() {
            if (dice.nextBoolean()) return heard(Reach.IN_INBOX, dice.nextBoolean());
            isKnownPaid = true;
            ask(new ConsignmentEvent.Send(TEXT), Goal.SAFE);
            return new ConsignmentEvent.Send(TEXT);
        }

        private ConsignmentEvent heard(Reach reach, boolean sharesDisk) {
            isElsewhere |= !sharesDisk;
            isTaken |= reach == Reach.TAKEN;
            return new ConsignmentEvent.Heard(reach, sharesDisk);
        }

        private void ask(ConsignmentEvent event, Goal goal) {
            if (consignment.state() instanceof ConsignmentState.Gone) return;
            var caller = new CourierCaller(goal, 10 * SECOND + planned, _ -> {});
            untold.add(caller);
            give(event);
            give(new ConsignmentEvent.Await(caller));
        }

        private void give(ConsignmentEvent event) {
            int before = ORDER.indexOf(consignment.state().getClass());
            consignment.take(event, new Consignment.Moment(nanos, 1 + nanos / 1_000_000, 0));
            assertTrue(ORDER.indexOf(consignment.state().getClass()) >= before, seed);
        }

        private boolean succeeds() {
            return nanos > 90 * SECOND || dice.nextInt(3) > 0;
        }

        private void carryOut(ConsignmentEffect effect) {
            switch (effect) {
                case ConsignmentEffect.Later(long delay, ConsignmentEvent event) -> plan(delay, () -> event);
                case ConsignmentEffect.ReportOverdue _ -> throw new AssertionError("it is not that old");
                case ConsignmentEffect.Offer _, ConsignmentEffect.AskTwins _, ConsignmentEffect.Locate _ ->
                    assertTrue(isLeft || isKnownPaid, seed);
                case ConsignmentEffect.Wake _ -> {}
                case ConsignmentEffect.Write _ -> soon(this::written);
                case ConsignmentEffect.Shelve _ -> soon(this::shelved);
                case ConsignmentEffect.Read _ ->
                    soon(() -> succeeds() ? new ConsignmentEvent.Loaded(TEXT) : new ConsignmentEvent.NotLoaded(false));
                case ConsignmentEffect.LookUp _ -> soon(this::found);
                case ConsignmentEffect.SetMark _ -> {
                    assertTrue(isTaken || (isWritten && (isShelved || isElsewhere)), seed);
                    soon(this::marked);
                }
                case ConsignmentEffect.Tell(CourierCaller caller, Standing standing) -> {
                    assertTrue(untold.remove(caller), seed);
                    assertFalse(standing.isFinal() && !isMarked && !wasBarred, seed);
                    if (standing.isFinal()) stopped++;
                }
                case ConsignmentEffect.End why -> {
                    assertEquals(ConsignmentEffect.End.TAKEN, why, seed);
                    assertTrue(isTaken && isMarked, seed);
                }
            }
        }

        private ConsignmentEvent written() {
            boolean isDone = succeeds();
            isWritten |= isDone;
            return new ConsignmentEvent.Written(isDone);
        }

        private ConsignmentEvent shelved() {
            isShelved = succeeds();
            return new ConsignmentEvent.Shelved(isShelved);
        }

        private ConsignmentEvent found() {
            boolean isFound = succeeds();
            isKnownPaid |= isFound;
            return new ConsignmentEvent.Found(isFound ? TransferCheck.Finding.PAID : TransferCheck.Finding.UNKNOWN);
        }

        private ConsignmentEvent marked() {
            Mark mark = succeeds() ? Mark.SET : dice.nextBoolean() ? Mark.FAILED : Mark.BARRED;
            isMarked |= mark == Mark.SET;
            wasBarred |= mark == Mark.BARRED;
            return new ConsignmentEvent.Marked(mark);
        }

        private void soon(Supplier<ConsignmentEvent> event) {
            plan(dice.nextLong(dice.nextInt(4) == 0 ? 5 * SECOND : SECOND / 100), event);
        }

        private void plan(long delayNanos, Supplier<ConsignmentEvent> event) {
            agenda.add(new Planned(nanos + delayNanos, planned++, event));
        }
    }
}
