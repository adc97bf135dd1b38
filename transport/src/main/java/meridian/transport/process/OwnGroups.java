package meridian.transport.process;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/// Who this process is, and which of its groups it has to itself.
///
/// @param users the lines of `/etc/passwd`
/// @param groups the lines of `/etc/group`
record OwnGroups(long uid, Set<Long> gids, List<String> users, List<String> groups) {
    private static final long ROOT = 0;

    /// Off Linux it is in no group.
    static OwnGroups ofThisProcess() throws IOException {
        List<String> status = linesOf("/proc/self/status");
        var gids = new HashSet<>(numbersAfter("Gid:", status));
        gids.addAll(numbersAfter("Groups:", status));
        long uid = numbersAfter("Uid:", status).stream().reduce(-1L, (_, last) -> last);
        return new OwnGroups(uid, gids, linesOf("/etc/passwd"), linesOf("/etc/group"));
    }

    private static List<Long> numbersAfter(String label, List<String> status) {
        return status.stream()
                .filter(line -> line.startsWith(label))
                .flatMap(line -> Arrays.stream(line.substring(label.length()).split("\\s", -1)))
                .filter(word -> !word.isEmpty())
                .map(Long::valueOf)
                .toList();
    }

    private static List<String> linesOf(String file) throws IOException {
        return Files.exists(Path.of(file)) ? Files.readAllLines(Path.of(file), ISO_8859_1) : List.of();
    }

    boolean isRoot() {
        return uid == ROOT;
    }

    /// Whether the process is in this group, and the host lists no other user but root there. Root's own group is
    /// trusted as root is: some platforms run every container in it.
    boolean isAloneIn(long gid) {
        if (!gids.contains(gid)) return false;
        if (gid == ROOT) return true;
        List<String> members = fieldsOf(groups).stream()
                .filter(group -> group[2].equals(Long.toString(gid)))
                .flatMap(group -> Arrays.stream(group[3].split(",", -1)))
                .toList();
        return fieldsOf(users).stream()
                .filter(user -> user[3].equals(Long.toString(gid)) || members.contains(user[0]))
                .allMatch(user -> user[2].equals(Long.toString(uid)) || user[2].equals(Long.toString(ROOT)));
    }

    private static List<String[]> fieldsOf(List<String> lines) {
        return lines.stream()
                .map(line -> line.split(":", -1))
                .filter(fields -> fields.length >= 4)
                .toList();
    }
}
