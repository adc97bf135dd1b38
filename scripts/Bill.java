import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/// Writes a package's `bom.json` and `notices/`, from the CycloneDX bill that Maven has made of the vendors' own jars.
/// It fails if the package has a jar that the bill lacks.
///
/// usage: Bill.java MAVENS_BILL PACKAGE
void main(String[] arguments) throws Exception {
    JsonNode bill = JsonMapper.shared().readTree(Path.of(arguments[0]));
    Path root = Path.of(arguments[1]);
    var unlisted = new TreeSet<>(List.of(root.resolve("dist/lib").toFile().list()));
    var rows = new TreeSet<String>();
    for (JsonNode component : bill.get("components")) {
        String stem = stemOf(component);
        String jar = unlisted.stream()
                .filter(name -> name.matches(Pattern.quote(stem) + "(-unsigned|-[0-9]+)?\\.jar"))
                .findFirst()
                .orElseThrow(() -> new IllegalStateException("the package lacks " + stem));
        unlisted.remove(jar);
        Path file = root.resolve("dist/lib", jar);
        byte[] hash = MessageDigest.getInstance("SHA-256").digest(Files.readAllBytes(file));
        note(component, "file", "dist/lib/" + jar);
        note(component, "sha256", HexFormat.of().formatHex(hash));
        if (jar.endsWith("-unsigned.jar")) note(component, "change", "The vendor's signature was removed");
        if (jar.startsWith("rocksdbjni-")) note(component, "change", "Other platforms' libraries were removed");
        if (component.get("group").asString().equals("meridian")) {
            component.asObject().remove("hashes");
            continue;
        }
        boolean hasNotices = copyNotices(file, root.resolve("notices", stem));
        rows.add("| %s | %s | %s | %s |"
                .formatted(stem, component.get("group").asString(), licencesOf(component), hasNotices ? "[Here](" + stem + ")" : "None"));
    }
    if (!unlisted.isEmpty()) throw new IllegalStateException("the bill lacks " + unlisted);
    JsonMapper.shared().writerWithDefaultPrettyPrinter().writeValue(root.resolve("bom.json"), bill);
    try (var folders = Files.newDirectoryStream(root.resolve("notices"), "commons-io-*")) {
        Files.copy(folders.iterator().next().resolve("META-INF/LICENSE.txt"), root.resolve("notices/Apache-2.0.txt"));
    }
    Files.writeString(root.resolve("notices/README.md"), """
            # Others' libraries

            Each vendor's licence, as it declares it, and the notices in its jar. Most use [Apache-2.0](Apache-2.0.txt).

            | Library | Vendor | Licences | Notices in its jar |
            |---|---|---|---|
            """ + String.join("\n", rows) + "\n");
}

String stemOf(JsonNode component) {
    var classifier = Pattern.compile("classifier=([^&]+)").matcher(component.get("purl").asString());
    return component.get("name").asString() + "-" + component.get("version").asString()
            + (classifier.find() ? "-" + classifier.group(1) : "");
}

void note(JsonNode component, String name, String value) {
    component.withArrayProperty("properties").addObject().put("name", "meridian:" + name).put("value", value);
}

String licencesOf(JsonNode component) {
    var names = component.path("licenses").valueStream().map(each -> each.path("license"))
            .map(licence -> (licence.has("id") ? licence.get("id") : licence.get("name")).asString())
            .toList();
    if (names.isEmpty()) throw new IllegalStateException(stemOf(component) + " declares no licence");
    return String.join("; ", names);
}

boolean copyNotices(Path file, Path folder) throws IOException {
    try (var jar = FileSystems.newFileSystem(file);
            var entries = Files.walk(jar.getPath("/"))) {
        var notices = entries.filter(Files::isRegularFile)
                .filter(entry -> entry.toString().matches("(?i).*(licen[cs]e|notice|copying)[^/]*(?<!\\.class)"))
                .toList();
        for (Path notice : notices) {
            Path copy = folder.resolve(notice.toString().substring(1));
            Files.createDirectories(copy.getParent());
            Files.copy(notice, copy);
        }
        return !notices.isEmpty();
    }
}
