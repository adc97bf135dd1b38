package meridian.node.http;

import meridian.server.http.Response;
import meridian.server.http.Routes;
import meridian.server.http.Routes.Handler;

/// The web page's files. They hold no data, so they need no token; the page asks for one if the node does.
final class Page {
    private static final String SCRIPT = "text/javascript; charset=utf-8";
    private static final String POLICY =
            "default-src 'self'; img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

    private Page() {}

    static void addTo(Routes routes) {
        routes.get("/", file("index.html", "text/html; charset=utf-8"));
        routes.get("/page.css", file("page.css", "text/css; charset=utf-8"));
        routes.get("/page.js", file("page.js", SCRIPT));
        routes.get("/plot.js", file("plot.js", SCRIPT));
    }

    private static Handler file(String name, String type) {
        return Handler.blocking(
                _ -> Response.resource(Page.class, name, type).withHeader("content-security-policy", POLICY));
    }
}
