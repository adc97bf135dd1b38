package meridian.gateway;

import java.util.concurrent.atomic.AtomicReference;
import meridian.client.ClientSettings;
import meridian.client.GatewayState;
import meridian.transport.process.Fatal;
import meridian.transport.process.JsonLog;
import meridian.transport.process.Launch;
import meridian.transport.process.Preload;
import meridian.transport.process.Rush;
import org.jspecify.annotations.Nullable;

/// Runs a gateway until it is killed, or until one of its banks cannot go on.
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Launch.serve(arguments, launch -> {
            var started = new AtomicReference<@Nullable GatewayProcess>();
            Rush.giveWay(() -> isOpen(started.get()) ? Rush.NEEDED_FIRST : Rush.NEEDED_NEXT);
            GatewaySettings settings = Preload.during(() -> GatewaySettings.read(launch.settings()));
            JsonLog.install(settings.name());
            var process = GatewayProcess.start(settings, launch.dataOr(settings.data()), ClientSettings.DEFAULT);
            started.set(process);
            var _ = process.failure().thenAccept(cause -> Fatal.stop("gateway_failed: " + cause));
        });
    }

    private static boolean isOpen(@Nullable GatewayProcess process) {
        return process != null
                && process.banks().stream()
                        .anyMatch(bank -> process.gateway(bank).status().state() != GatewayState.OPENING);
    }
}
