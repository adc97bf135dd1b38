package meridian.gateway.iso;

import java.time.ZoneOffset;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.protocol.crypto.Hash;

/// Every content that a transaction can have had, if its settlement date is all of it that has other spellings. By them
/// it can be recognised in a seal that has no [MeaningCheck].
///
/// @param beforeDate its content up to the note of its date
/// @param lastNotes those that may follow that note, in its present and its former content
public record ZonedDates(Content.Begun beforeDate, String day, List<String> lastNotes) {
    private static final int QUARTER_HOUR_SECONDS = 900;
    private static final int MOST_QUARTERS = 14 * 4;

    private static final List<String> ZONES = Stream.concat(
                    Stream.of("", "+00:00", "-00:00"),
                    IntStream.rangeClosed(-MOST_QUARTERS, MOST_QUARTERS)
                            .mapToObj(quarters -> ZoneOffset.ofTotalSeconds(quarters * QUARTER_HOUR_SECONDS)
                                    .getId()))
            .toList();

    static Stream<String> spellingsOf(String day) {
        return ZONES.stream().map(zone -> day + zone);
    }

    Stream<Hash> contents() {
        return spellingsOf(day)
                .flatMap(date -> lastNotes.stream().flatMap(last -> beforeDate.finishedWith(date, last)));
    }
}
