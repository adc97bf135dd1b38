package meridian.testkit.http;

import static java.util.Objects.requireNonNull;
import static org.junit.jupiter.api.Assertions.assertFalse;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.net.http.WebSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// A page in a [Browser] of its own, which a test uses as a person would, through the DevTools protocol.
final class BrowserTab implements WebSocket.Listener, AutoCloseable {
    private static final JsonMapper JSON = JsonMapper.shared();

    private final HttpClient http = HttpClient.newHttpClient();
    private final Map<Integer, CompletableFuture<JsonNode>> calls = new ConcurrentHashMap<>();
    private final List<JsonNode> events = new CopyOnWriteArrayList<>();
    private final StringBuilder received = new StringBuilder();
    private final Process browser;
    private @Nullable WebSocket socket;

    BrowserTab(Path profile) throws IOException {
        browser = Browser.command(profile, "--remote-debugging-port=0", "--window-size=1240,1100", "about:blank")
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
    }

    void open(Path profile, String url) throws Exception {
        Path ports = profile.resolve("DevToolsActivePort");
        SmallLedger.await(
                "the browser listens",
                () -> Files.exists(ports) && Files.readAllLines(ports).size() > 1);
        var opening = HttpRequest.newBuilder(URI.create(
                        "http://127.0.0.1:" + Files.readAllLines(ports).getFirst() + "/json/new"))
                .PUT(HttpRequest.BodyPublishers.noBody());
        JsonNode tab = JSON.readTree(
                http.send(opening.build(), BodyHandlers.ofString()).body());
        socket = http.newWebSocketBuilder()
                .buildAsync(URI.create(tab.path("webSocketDebuggerUrl").asString()), this)
                .get();
        for (String domain : List.of("Network", "Runtime", "Log")) {
            var _ = call(domain + ".enable", Map.of());
        }
        var _ = call("Page.navigate", Map.of("url", url));
        SmallLedger.await(
                "the page has loaded",
                () -> evaluate("location.href + document.readyState").equals(url + "complete"));
    }

    String evaluate(String script) throws Exception {
        JsonNode answer = call("Runtime.evaluate", Map.of("expression", script));
        assertFalse(answer.has("exceptionDetails"), answer::toString);
        return answer.at("/result/value").asString("");
    }

    /// What is visible in an element, with single spaces.
    String text(String selector) throws Exception {
        return evaluate(
                        "[...document.querySelectorAll(%s)].filter(e => e.checkVisibility()).map(e => e.innerText).join()"
                                .formatted(JSON.writeValueAsString(selector)))
                .replaceAll("\\s+", " ")
                .strip();
    }

    void awaitText(String selector, String part) throws Exception {
        try {
            SmallLedger.await(selector + " has " + part, () -> text(selector).contains(part));
        } catch (AssertionError e) {
            throw new AssertionError(e.getMessage() + ", but it has: " + text(selector), e);
        }
    }

    /// Types in place of what a field has, and presses Enter.
    void enter(String selector, String typed) throws Exception {
        var _ = evaluate("{ const field = document.querySelector(%s); field.focus(); field.value = ''; }"
                .formatted(JSON.writeValueAsString(selector)));
        var _ = call("Input.insertText", Map.of("text", typed));
        var _ = call("Input.dispatchKeyEvent", Map.of("type", "keyDown", "key", "Enter", "text", "\r"));
    }

    /// The parameters of each such event so far.
    List<JsonNode> events(String method) {
        return events.stream()
                .filter(each -> each.path("method").asString().equals(method))
                .map(each -> each.path("params"))
                .toList();
    }

    void photograph(Path file) throws Exception {
        JsonNode picture = call("Page.captureScreenshot", Map.of("captureBeyondViewport", true));
        Files.write(file, Base64.getDecoder().decode(picture.path("data").asString()));
    }

    private JsonNode call(String method, Map<String, ?> parameters) throws Exception {
        int id = calls.size();
        var answer = new CompletableFuture<JsonNode>();
        calls.put(id, answer);
        String text = JSON.writeValueAsString(Map.of("id", id, "method", method, "params", parameters));
        requireNonNull(socket).sendText(text, true).get();
        return answer.get(1, TimeUnit.MINUTES).path("result");
    }

    @Override
    public @Nullable CompletionStage<?> onText(WebSocket from, CharSequence part, boolean isLast) {
        received.append(part);
        from.request(1);
        if (!isLast) return null;
        JsonNode message = JSON.readTree(received.toString());
        received.setLength(0);
        CompletableFuture<JsonNode> call = calls.get(message.path("id").asInt(-1));
        if (call == null) events.add(message);
        else call.complete(message);
        return null;
    }

    /// Its helpers write to the profile too, which is about to be deleted.
    @Override
    public void close() {
        http.shutdownNow();
        List<ProcessHandle> helpers = browser.descendants().toList();
        browser.destroyForcibly().onExit().join();
        helpers.forEach(ProcessHandle::destroyForcibly);
    }
}
