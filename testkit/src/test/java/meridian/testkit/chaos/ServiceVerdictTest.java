package meridian.testkit.chaos;

import static meridian.testkit.chaos.Sample.SECOND;
import static meridian.testkit.chaos.Sample.SUCCESSORS;
import static meridian.testkit.chaos.Sample.applied;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import meridian.client.Basis;
import meridian.testkit.chaos.Sample.Row;
import meridian.testkit.chaos.history.Event;
import meridian.testkit.chaos.history.Event.Call;
import meridian.testkit.chaos.history.Promise;
import meridian.testkit.chaos.history.Span;
import meridian.testkit.chaos.history.Status;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/// Late service, and late refusals.
class ServiceVerdictTest extends DoctoredRecords {
    ServiceVerdictTest(@TempDir Path dir) {
        super(dir);
    }

    @Test
    void acceptingWritesLongAfterTheQuorumWentIsFound() throws IOException {
        run.write(12, Call.SEND, Span.open(6, 1, Status.PENDING));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }

    @Test
    void aSpareThatLeavesANewWritePendingWithoutAQuorumIsFound() throws IOException {
        run.events.add(new Event.SecondGateway(0, 0));
        run.write(12, Call.SEND, new Span(6, 1, Status.PENDING, "not_the_writer", 0, 0, false, Basis.NONE));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }

    @Test
    void aLateReturnToServiceIsFoundEvenIfOldOutcomesAreToldMeanwhile() throws IOException {
        run.forget(20);
        run.events.add(new Event.Excuse(11 * SECOND, 3 * SECOND, List.of(0)));
        run.write(16, Call.REPEAT, new Span(0, 3, Status.APPLIED, "", 10, 0, true, Basis.COMMIT));
        assertBreaks(Promise.SERVICE_RESUMES);
    }

    @Test
    void theTenSecondsIncludeTheStartOfProcessesUnlessThatIsExcused() throws IOException {
        run.forget(20);
        run.events.add(new Event.Excuse(11 * SECOND, 3 * SECOND, List.of(0)));
        run.events.add(new Event.Startup(15 * SECOND, 11 * SECOND));
        assertBreaks(Promise.SERVICE_RESUMES);
        run.excusesStartups = true;
        assertBreaks();
    }

    @Test
    void aWriteThatIsTakenOverTwoSecondsIntoAnOutageIsFound() throws IOException {
        run.write(5, Call.SEND, Span.open(6, 1, Status.PENDING));
        assertBreaks();
        run.write(6, Call.SEND, Span.open(7, 1, Status.PENDING));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }

    @Test
    void aBanksFirstWaitCountsFromItsFirstCall() throws IOException {
        run.forget(1);
        run.forget(19);
        run.forget(20);
        run.write(13, Call.SEND, Span.open(0, 3, Status.PENDING));
        run.rows.subList(0, 3).clear();
        assertBreaks(Promise.SERVICE_RESUMES);

        run.forget(10);
        assertBreaks();
    }

    @Test
    void serviceThatNeverReturnsIsFound() throws IOException {
        run.forget(27);
        run.events.add(new Event.End(37 * SECOND));
        assertBreaks(Promise.SERVICE_RESUMES);
    }

    @Test
    void anOutageFromOutsideExcusesItsGap() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("stopped", 3, 20, "core-1", "core-2");
        assertBreaks();
    }

    @Test
    void aLateReturnAfterAnOutageFromOutsideIsFound() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("stopped", 3, 11, "core-1", "core-2", "gateway-1");
        assertBreaks(Promise.SERVICE_RESUMES);
    }

    @Test
    void theTenSecondsRunFromTheReturnOfABareQuorum() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("stopped", 3, 20, "core-1");
        run.outsideFault("stopped", 3, 11, "core-2");
        assertBreaks(Promise.SERVICE_RESUMES);
    }

    @Test
    void neitherAMinorityNorAStandbyNorASlowDiskExcusesAGap() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("cut_off", 3, 20, "core-1", "standby-1");
        run.outsideFault("degraded", 3, 20, "core-2", "core-3", "gateway-1");
        assertBreaks(Promise.SERVICE_RESUMES);
    }

    @Test
    void aSeatedStandbyCountsTowardsAnOutage() throws IOException {
        run.leaveFaultsToOthers();
        run.events.add(new Event.Sighting(SECOND, SUCCESSORS, List.of(), Map.of()));
        run.outsideFault("stopped", 3, 20, "standby-1", "core-2");
        assertBreaks();
    }

    @Test
    void acceptingWritesLongIntoAnOutageFromOutsideIsFound() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("stopped", 3, 20, "core-1", "core-2");
        run.outsideFault("stopped", 10, 15, "core-3");
        run.write(12, Call.SEND, Span.open(6, 1, Status.PENDING));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }

    @Test
    void aCertificateAtAGatewayThatIsCutOffIsFound() throws IOException {
        run.leaveFaultsToOthers();
        run.outsideFault("cut_off", 3, 20, "core-1", "gateway-1");
        run.write(4, Call.SEND, applied(6, 1, 15));
        run.rows.add(3, new Row(15, 0, 6, Status.APPLIED));
        assertBreaks(Promise.REFUSES_WITHOUT_QUORUM);
    }
}
