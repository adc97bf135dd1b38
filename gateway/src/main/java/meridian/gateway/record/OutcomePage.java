package meridian.gateway.record;

import java.util.List;

/// The next final outcomes.
///
/// @param voidFromHeight 0 unless a restart ceremony has come since the last page. Then all that was told from this
///     height on is void unless it is told again, and this page has no outcome
/// @param awaitingTexts those of its paid rows that are to be told again once their texts have come
public record OutcomePage(
        List<RecordedPayment> outcomes, long voidFromHeight, String cursor, List<RowSubject> awaitingTexts) {
    boolean isEmpty() {
        return outcomes.isEmpty() && voidFromHeight == 0;
    }
}
