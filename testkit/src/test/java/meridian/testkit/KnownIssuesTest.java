package meridian.testkit;

import static java.util.stream.Collectors.toCollection;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.TreeSet;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.ReflectionSupport;

class KnownIssuesTest {
    private static final Pattern TEST_CLASS = Pattern.compile("\\b[A-Z]\\w+Test\\b");

    @Test
    void theKnownIssuesNameExactlyTheClassesThatHaveAKnownBug() throws Exception {
        String readme = Files.readString(Path.of("../README.md"));
        int start = readme.indexOf("## Known issues");
        String worst = readme.substring(start, readme.indexOf("\n## ", start));
        String others = Files.readString(Path.of("../docs/known-issues.md"));
        var named = TEST_CLASS
                .matcher(worst + "\n" + others)
                .results()
                .map(MatchResult::group)
                .collect(toCollection(TreeSet::new));

        var tests = KnownBug.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toURI();
        var marked = ReflectionSupport.streamAllClassesInClasspathRoot(tests, KnownIssuesTest::hasAKnownBug, _ -> true)
                .map(Class::getSimpleName)
                .collect(toCollection(TreeSet::new));

        assertEquals(marked, named, "the classes in the README's known issues and in docs/known-issues.md");
    }

    private static boolean hasAKnownBug(Class<?> type) {
        return Arrays.stream(type.getDeclaredMethods()).anyMatch(method -> method.isAnnotationPresent(KnownBug.class));
    }
}
