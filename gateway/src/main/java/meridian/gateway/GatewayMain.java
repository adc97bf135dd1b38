package meridian.gateway;

import java.util.concurrent.CompletableFuture;
import meridian.client.ClientSettings;
import meridian.transport.process.Fatal;
import meridian.transport.process.JsonLog;
import meridian.transport.process.Launch;
import meridian.transport.process.Preload;
import meridian.transport.process.Rush;

/// Runs a gateway until it is killed, or until one of its banks cannot go on.
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Launch.serve(arguments, launch -> {
            Rush.giveWay(Rush::ofGateway);
            var opened = new CompletableFuture<Void>();
            Rush.announceOpening(opened);
            GatewaySettings settings = Preload.during(() -> GatewaySettings.read(launch.settings()));
            JsonLog.install(settings.name());
            var process = GatewayProcess.start(settings, launch.dataOr(settings.data()), ClientSettings.DEFAULT);
            var _ = process.opened().thenAccept(opened::complete);
            var _ = process.failure().thenAccept(cause -> Fatal.stop("gateway_failed: " + cause));
        });
    }
}
