/// Removes from a jar, in place, every native library but the one that is named.
///
/// usage: Trim.java JAR LIBRARY
void main(String[] arguments) throws IOException {
    try (var jar = FileSystems.newFileSystem(Path.of(arguments[0]));
            var libraries = Files.newDirectoryStream(jar.getPath("/"), "*.{so,dll,jnilib}")) {
        Path kept = jar.getPath(arguments[1]).toRealPath();
        for (Path library : libraries) {
            if (!library.equals(kept)) Files.delete(library);
        }
    }
}
