package meridian.transport.device;

import static java.nio.charset.StandardCharsets.UTF_8;
import static meridian.protocol.wire.MalformedException.require;

import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import meridian.protocol.wire.MalformedException;

/// The part of RFC 7512 that names a key: `pkcs11:token=T;object=LABEL?module-path=/LIBRARY&pin-source=file:/FILE`.
///
/// @param token its label, or empty if `serial` names it
/// @param object the key's label, or empty for a key that is yet to be made
public record DeviceUri(String token, String serial, String object, Path module, Path pinFile) {
    private static final String SCHEME = "pkcs11:";

    /// Refuses with a [MalformedException], which never repeats a PIN.
    public static DeviceUri parse(String text) {
        require(text.startsWith(SCHEME), "a device's URI begins with " + SCHEME);
        require(!text.contains("pin-value"), "put the PIN in a file, and name that with pin-source");
        String[] parts = text.substring(SCHEME.length()).split("\\?", 2);
        var path = attributes(parts[0], ";", List.of("token", "serial", "object"));
        var query = attributes(parts.length > 1 ? parts[1] : "", "&", List.of("module-path", "pin-source"));
        var uri = new DeviceUri(
                path.getOrDefault("token", ""),
                path.getOrDefault("serial", ""),
                path.getOrDefault("object", ""),
                absolute("module-path", query.getOrDefault("module-path", "")),
                absolute("pin-source", query.getOrDefault("pin-source", "").replaceFirst("^file:(//)?", "")));
        require(!(uri.token + uri.serial).isEmpty(), "the URI needs a token or a serial");
        return uri;
    }

    private static Map<String, String> attributes(String text, String separator, List<String> known) {
        var values = new HashMap<String, String>();
        for (String attribute : text.split(separator, -1)) {
            if (attribute.isEmpty()) continue;
            String[] sides = attribute.split("=", 2);
            require(sides.length == 2 && known.contains(sides[0]), "in place of " + sides[0] + ", use one of " + known);
            require(values.put(sides[0], decoded(sides[1])) == null, "the URI has " + sides[0] + " twice");
        }
        return values;
    }

    private static Path absolute(String attribute, String value) {
        require(value.startsWith("/") && value.indexOf(0) < 0, "the URI needs an absolute path as " + attribute);
        return Path.of(value);
    }

    private static String decoded(String value) {
        try {
            return URLDecoder.decode(value.replace("+", "%2B"), UTF_8);
        } catch (IllegalArgumentException _) {
            throw new MalformedException("in a URI, a % is followed by two hexadecimal digits");
        }
    }

    private static String encoded(Object value) {
        return URLEncoder.encode(value.toString(), UTF_8).replace("+", "%20").replace("%2F", "/");
    }

    public DeviceUri withObject(String label) {
        return new DeviceUri(token, serial, label, module, pinFile);
    }

    @Override
    public String toString() {
        var path = new StringJoiner(";");
        if (!token.isEmpty()) path.add("token=" + encoded(token));
        if (!serial.isEmpty()) path.add("serial=" + encoded(serial));
        if (!object.isEmpty()) path.add("object=" + encoded(object));
        return SCHEME + path + "?module-path=" + encoded(module) + "&pin-source=file:" + encoded(pinFile);
    }
}
