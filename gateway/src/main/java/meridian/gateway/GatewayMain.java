package meridian.gateway;

import meridian.client.ClientSettings;
import meridian.server.process.JsonLog;
import meridian.server.process.Launch;
import meridian.server.process.Preload;
import meridian.transport.process.Fatal;

/// Runs a gateway until it is killed, or until one of its banks cannot go on.
public final class GatewayMain {
    private GatewayMain() {}

    public static void main(String[] arguments) throws InterruptedException {
        Launch.serve(arguments, launch -> {
            GatewaySettings settings = Preload.during(() -> GatewaySettings.read(launch.settings()));
            JsonLog.install(settings.name());
            var process = GatewayProcess.start(settings, launch.dataOr(settings.data()), ClientSettings.DEFAULT);
            var _ = process.failure().thenAccept(cause -> Fatal.stop("gateway_failed: " + cause));
        });
    }
}
