package meridian.node.http;

import java.util.stream.Stream;
import meridian.server.http.PageFiles;
import meridian.server.http.Routes;

/// The web page's files. The page asks for a token if the node does.
final class Page {
    private Page() {}

    static void addTo(Routes routes) {
        routes.get("/", PageFiles.of(Page.class, "index.html"));
        Stream.concat(PageFiles.SHARED.stream(), Stream.of("page.js", "plot.js"))
                .forEach(name -> routes.get("/" + name, PageFiles.of(Page.class, name)));
    }
}
