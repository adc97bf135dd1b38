package meridian.cli.message;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class PageSizeTest {
    @Test
    void aQuickReaderSoonTakesFullPagesAndASlowOneAQuarterOfASecondsWork() {
        var size = new PageSize();
        for (int i = 0; i < 8; i++) size.took(size.next(), Duration.ofMillis(1));
        assertEquals(PageSize.MOST, size.next());

        size.took(250, Duration.ofSeconds(5));
        assertEquals(12, size.next());
    }
}
