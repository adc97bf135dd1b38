package meridian.server.process;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarEntry;
import java.util.jar.JarFile;

/// The classes in Meridian's own jars.
///
/// The optimising compiler leaves out any branch that names a class which is not initialized, and throws the method
/// away when that branch is taken. A process's first swap would so lose the code that sends and sorts every message.
public final class OwnClasses {
    /// The launcher sets it where CPU is plentiful, together with the flags that keep other rare branches.
    private static final boolean ARE_WANTED_EARLY = Boolean.getBoolean("meridian.initializeClasses");

    private static final String SUFFIX = ".class";

    private OwnClasses() {}

    /// Call before other threads use them, since classes that initialize each other could deadlock two.
    public static void initializeProtocol() {
        if (ARE_WANTED_EARLY) load("meridian.protocol.", true);
    }

    /// Runs none of their code.
    public static void loadAll() {
        load("meridian.", false);
    }

    private static void load(String prefix, boolean initialize) {
        try {
            for (String name : names()) {
                if (name.startsWith(prefix)) Class.forName(name, initialize, OwnClasses.class.getClassLoader());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (ClassNotFoundException e) {
            throw new IllegalStateException("a jar lacks a class that it lists", e);
        }
    }

    private static List<String> names() throws IOException {
        var names = new ArrayList<String>();
        for (String path : System.getProperty("java.class.path").split(File.pathSeparator, -1)) {
            if (!String.valueOf(Path.of(path).getFileName()).startsWith("meridian-")) continue;
            try (var jar = new JarFile(path, false)) {
                jar.stream()
                        .map(JarEntry::getName)
                        .filter(name -> name.endsWith(SUFFIX))
                        .map(name -> name.substring(0, name.length() - SUFFIX.length())
                                .replace('/', '.'))
                        .forEach(names::add);
            }
        }
        return names;
    }
}
