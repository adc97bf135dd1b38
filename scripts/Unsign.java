/// Removes the signature from a jar, in place. A JVM would check it at every start, against no trust anchor, and
/// leaves a signed jar's classes out of its start-up cache.
void main(String[] arguments) throws Exception {
    try (var jar = FileSystems.newFileSystem(Path.of(arguments[0]));
            var signatures = Files.newDirectoryStream(jar.getPath("META-INF"), "*.{SF,RSA,DSA,EC}")) {
        for (Path file : signatures) Files.delete(file);
        Path file = jar.getPath("META-INF/MANIFEST.MF");
        var manifest = new Manifest(new ByteArrayInputStream(Files.readAllBytes(file)));
        manifest.getEntries().clear();
        try (var out = Files.newOutputStream(file)) {
            manifest.write(out);
        }
    }
}
