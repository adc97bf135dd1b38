package meridian.gateway.store;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;

/// While it is open, writes fail. A small file system is really filled. On any other, this whole process may write no
/// file beyond a size, which needs no privilege.
final class FullDisk implements AutoCloseable {
    private static final long SMALL_BYTES = 256 << 20;

    private final Path ballast;
    private final boolean isSmall;

    FullDisk(Path folder, int roomBytes) throws IOException {
        ballast = folder.resolve("ballast");
        isSmall = Files.getFileStore(folder).getTotalSpace() <= SMALL_BYTES;
        if (!isSmall) {
            limitFilesTo(Integer.toString(roomBytes));
            return;
        }
        try (OutputStream out = Files.newOutputStream(ballast)) {
            var zeros = new byte[1 << 20];
            long left = Files.getFileStore(folder).getUsableSpace() - 4L * roomBytes;
            for (; left > 0; left -= zeros.length) out.write(zeros, 0, (int) Math.min(left, zeros.length));
        } catch (IOException _) {
            // A merge has taken the rest.
        }
    }

    @Override
    public void close() throws IOException {
        if (isSmall) Files.deleteIfExists(ballast);
        else limitFilesTo("unlimited");
    }

    private static void limitFilesTo(String bytes) throws IOException {
        String pid = Long.toString(ProcessHandle.current().pid());
        Process prlimit = new ProcessBuilder("prlimit", "--pid", pid, "--fsize=" + bytes + ":").start();
        if (prlimit.onExit().join().exitValue() != 0) throw new IllegalStateException("prlimit has failed");
    }
}
