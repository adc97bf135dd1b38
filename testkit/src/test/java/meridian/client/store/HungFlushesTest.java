package meridian.client.store;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.testkit.ExpectedFailure;
import meridian.testkit.KnownBug;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.rocksdb.FlushOptions;
import org.rocksdb.RocksDB;

/// A flush hangs here because its file is a pipe that nobody reads.
class HungFlushesTest {
    @Test
    @KnownBug("the sound index waits")
    void eightFoldersThatHangStopNoOtherIndex(@TempDir Path data) throws Exception {
        var hung = new ArrayList<RocksDB>();
        var pipes = new ArrayList<String>();
        try (var resources = new RocksResources();
                var soon = new FlushOptions().setWaitForFlush(false)) {
            var sound = new FutureTask<>(() -> {
                try (var index = RocksDB.open(
                                resources.options(), data.resolve("sound").toString());
                        var now = new FlushOptions()) {
                    index.put(new byte[16], new byte[16]);
                    index.flush(now);
                    return true;
                }
            });
            boolean isServed;
            try {
                for (int bank = 0; bank < 8; bank++) {
                    Path folder = data.resolve("hung-" + bank);
                    hung.add(RocksDB.open(resources.options(), folder.toString()));
                    pipes.addAll(pipesForTheNextFiles(folder));
                    hung.getLast().put(new byte[16], new byte[16]);
                    hung.getLast().flush(soon);
                }
                isServed = Thread.ofPlatform().start(sound).join(Duration.ofSeconds(10));
            } finally {
                var readers = new ArrayList<RandomAccessFile>();
                for (String pipe : pipes) readers.add(new RandomAccessFile(pipe, "rw"));
                hung.forEach(RocksDB::close);
                for (var reader : readers) reader.close();
            }
            sound.get();

            ExpectedFailure.promise(() -> assertTrue(isServed, "the sound index waits"));
        }
    }

    private static List<String> pipesForTheNextFiles(Path folder) throws Exception {
        List<String> pipes = IntStream.range(5, 20)
                .mapToObj(number -> folder.resolve("%06d.sst".formatted(number)).toString())
                .toList();
        var command = Stream.concat(Stream.of("mkfifo"), pipes.stream()).toList();
        assertEquals(0, new ProcessBuilder(command).start().waitFor());
        return pipes;
    }
}
