package meridian.client.day;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;

/// Remembers at which height each day ended, so that reading one day need not pass over all before it. These are only
/// hints, which their reader checks against the feed, so the file needs no sync and no checksum.
record DayEnds(Path file) {
    /// Zero if unknown.
    long heightOf(long day) {
        try (var slots = new RandomAccessFile(file.toFile(), "rw")) {
            if (slots.length() < day * Long.BYTES) return 0;
            slots.seek((day - 1) * Long.BYTES);
            return slots.readLong();
        } catch (IOException _) {
            return 0;
        }
    }

    void remember(long day, long height) {
        try (var slots = new RandomAccessFile(file.toFile(), "rw")) {
            slots.seek((day - 1) * Long.BYTES);
            slots.writeLong(height);
        } catch (IOException _) {
            // As on a full disk. The feed is searched again.
        }
    }
}
