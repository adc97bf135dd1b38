/// Turns a package's links to what only the checkout has, such as source files, into plain text.
///
/// usage: Unlink.java CHECKOUT PACKAGE
void main(String[] arguments) throws IOException {
    Path checkout = Path.of(arguments[0]);
    Path root = Path.of(arguments[1]);
    var link = Pattern.compile("\\[([^\\]\\[]+)]\\(([\\w./-]+)(#[^)]*)?\\)");
    try (var files = Files.walk(root)) {
        for (Path page : files.filter(file -> file.toString().endsWith(".md")).toList()) {
            Files.writeString(page, link.matcher(Files.readString(page)).replaceAll(found -> {
                Path target = root.relativize(page.resolveSibling(found.group(2)));
                boolean isLeftOut = Files.notExists(root.resolve(target)) && Files.exists(checkout.resolve(target));
                return Matcher.quoteReplacement(found.group(isLeftOut ? 1 : 0));
            }));
        }
    }
}
