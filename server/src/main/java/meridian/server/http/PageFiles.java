package meridian.server.http;

import java.util.List;
import meridian.server.http.Routes.Handler;

/// Serves the files of a process's web page. They hold no data, so they need no token. Under their policy a page runs
/// only its own files, calls only its own process, and can turn no text into markup.
public final class PageFiles {
    /// Those that all pages share, which lie beside this class.
    public static final List<String> SHARED = List.of("page.css", "dom.js");

    private static final String POLICY = "default-src 'none'; script-src 'self'; style-src 'self'; connect-src 'self';"
            + " img-src data:; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
            + " require-trusted-types-for 'script'; trusted-types 'none'";

    private PageFiles() {}

    /// For a file that lies beside this class, or a shared one.
    public static Handler of(Class<?> owner, String name) {
        String type = switch (name.substring(name.lastIndexOf('.') + 1)) {
            case "html" -> "text/html; charset=utf-8";
            case "css" -> "text/css; charset=utf-8";
            default -> "text/javascript; charset=utf-8";
        };
        return Handler.blocking(_ -> Response.resource(SHARED.contains(name) ? PageFiles.class : owner, name, type)
                .withHeader("content-security-policy", POLICY)
                .withHeader("referrer-policy", "no-referrer"));
    }
}
