package meridian.gateway;

import java.time.Duration;
import meridian.client.ClientSettings;
import meridian.server.process.JsonLog;
import meridian.server.process.Launch;
import meridian.server.process.OwnClasses;
import meridian.server.process.PlannedStop;
import meridian.server.process.Preload;
import meridian.transport.process.Fatal;

/// Runs a gateway until it is stopped, or until one of its banks cannot go on.
public final class GatewayMain {
    /// The optimising compiler takes a method after 15,000 calls at most.
    private static final int REHEARSED_CALLS = 20_000;

    /// After an outage, the host's other processes need its cores for about this long.
    private static final Duration BACKLOG = Duration.ofSeconds(10);

    private GatewayMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Launch.serve(arguments, launch -> {
            GatewaySettings settings = Preload.during(() -> GatewaySettings.read(launch.settings()));
            OwnClasses.initializeProtocol();
            JsonLog.install(settings.name());
            var process = GatewayProcess.start(
                    settings, launch.useData(settings.data()), ClientSettings.DEFAULT, starting -> {
                        starting.follow(launch.settings());
                        PlannedStop.does(starting::leave);
                    });

            var _ = process.failure().thenAccept(cause -> Fatal.stop("gateway_failed: " + cause));
            var _ = process.warmUp(BACKLOG, REHEARSED_CALLS);
            return settings.http().certificate();
        });
    }
}
