package meridian.replica.membership;

import static java.util.stream.Collectors.joining;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SeatOrderTest {
    @ParameterizedTest
    @CsvSource({"aaabbbcccddee, abcadabecbcde", "abcabca, abcabac", "abcdabc, abcdabc", "aaaaabc, abacaaa"})
    void foundingSeatsCrossSitesAsFarAsTheyCan(String listed, String seated) {
        assertEquals(
                seated,
                sitesBySeat(new Consortium(
                                1,
                                listed.length(),
                                i -> List.of(Consortium.plan(
                                        "node-" + i, Role.CORE, Location.parse(listed.substring(i - 1, i)))))
                        .state.roster()));
    }

    static String sitesBySeat(Roster roster) {
        return roster.committee().members().stream()
                .map(member -> roster.requireNode(member.name()).location().site())
                .collect(joining());
    }
}
