package meridian.gateway;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import meridian.client.ClientSettings;
import meridian.transport.process.Fatal;
import meridian.transport.process.JsonLog;
import meridian.transport.process.Launch;
import meridian.transport.process.Preload;
import meridian.transport.process.Rush;

/// Runs a gateway until it is killed, or until one of its banks cannot go on.
public final class GatewayMain {
    /// The first gateway to open meets its callers' backlog, and at full priority would starve those still opening.
    private static final Executor AFTER_THE_NEIGHBOURS = CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS);

    private GatewayMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Launch.serve(arguments, launch -> {
            var hasHadItsTurn = new AtomicBoolean();
            Rush.giveWay(() -> hasHadItsTurn.get() ? Rush.NEEDED_FIRST : Rush.NEEDED_NEXT);
            GatewaySettings settings = Preload.during(() -> GatewaySettings.read(launch.settings()));
            JsonLog.install(settings.name());
            var process = GatewayProcess.start(settings, launch.dataOr(settings.data()), ClientSettings.DEFAULT);
            var _ = process.firstOpening().thenRunAsync(() -> hasHadItsTurn.set(true), AFTER_THE_NEIGHBOURS);
            var _ = process.failure().thenAccept(cause -> Fatal.stop("gateway_failed: " + cause));
        });
    }
}
