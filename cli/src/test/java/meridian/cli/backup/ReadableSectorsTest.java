package meridian.cli.backup;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReadableSectorsTest {
    private static final int BAD = (1 << 20) + 8192;

    @Test
    void onlyTheBadSectorBecomesZeros(@TempDir Path dir) throws IOException {
        var bytes = new byte[(2 << 20) + 100];
        Arrays.fill(bytes, (byte) 7);

        try (var source = Files.newByteChannel(Files.write(dir.resolve("log"), bytes))) {
            ReadableSectors.copy(withABadSector(source), dir.resolve("copy"));
        }

        Arrays.fill(bytes, BAD, BAD + 4096, (byte) 0);
        assertArrayEquals(bytes, Files.readAllBytes(dir.resolve("copy")));
    }

    private static SeekableByteChannel withABadSector(SeekableByteChannel sound) {
        Class<?>[] types = {SeekableByteChannel.class};
        return (SeekableByteChannel) Proxy.newProxyInstance(null, types, (_, method, arguments) -> {
            if (method.getName().equals("read")
                    && sound.position() <= BAD
                    && sound.position() + ((ByteBuffer) arguments[0]).remaining() > BAD)
                throw new IOException("Input/output error");
            return method.invoke(sound, arguments);
        });
    }
}
