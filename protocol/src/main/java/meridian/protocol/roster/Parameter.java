package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import java.util.Arrays;
import meridian.protocol.json.Json;
import meridian.protocol.wire.MalformedException;

/// A number that the genesis sets and that governance may change. Its name is its encoding.
public enum Parameter {
    /// How long a member may go unheard, while the ledger runs, before the others complain.
    SILENCE_MILLIS(6_000, 500, 3_600_000),
    /// How long a member that is heard may go without signing current results, as it does while it catches up.
    ABSENCE_MILLIS(20_000, 1_000, 3_600_000),
    /// How far behind the certificate a member's result must arrive to count as late.
    LATENESS_MILLIS(250, 20, 60_000),
    /// How long a member must stay late before the others complain, and the least time between swaps for that.
    SLOWNESS_MILLIS(30_000, 1_000, 86_400_000),
    /// The most accounts that a bank with no quotas of its own may have.
    ACCOUNTS_PER_BANK(20_000_000, 1, 1_000_000_000),
    /// The accounts that may be opened under version 2 of the rules and later ones, in equal shares: see [Charter].
    NEW_ACCOUNTS(6_000_000, 0, 2_000_000_000),
    /// The holds that may be open at once, in equal shares too.
    OPEN_HOLDS(600_000, 0, 100_000_000),
    /// The longest that a hold may last.
    HOLD_LIFE_MILLIS(31 * 86_400_000L, 60_000, 366 * 86_400_000L),
    /// The issues and redemptions that there may ever be, since each one's reference is kept for good.
    FUNDING_REFERENCES(1_000_000, 0, 100_000_000),
    /// The governors that must agree to money entering or leaving, or to closing a day, if more than the rules ask.
    FUNDING_APPROVALS(3, 1, Roster.MAX_BANKS_BEFORE_THE_SWITCH),
    /// The bytes of batches that members take from one bank in a day, unless its quotas say otherwise.
    BANK_BYTES_PER_DAY(200_000_000_000L, 86_400, 1_000_000_000_000_000L);

    private final long byDefault;
    private final long min;
    private final long max;

    Parameter(long byDefault, long min, long max) {
        this.byDefault = byDefault;
        this.min = min;
        this.max = max;
    }

    public static Parameter named(String name) {
        return Arrays.stream(values())
                .filter(parameter -> parameter.toString().equals(name))
                .findFirst()
                .orElseThrow(() -> new MalformedException("the parameters are " + Arrays.toString(values())));
    }

    public long byDefault() {
        return byDefault;
    }

    public void check(long value) {
        require(value >= min && value <= max, this + " must be from " + min + " to " + max);
    }

    /// For a value that is yet to be agreed. The bounds of the state must together fit in a snapshot. [#check] allows
    /// more, since what a released ledger has agreed must still be read.
    public void checkProposed(long value) {
        check(value);
        require(
                value <= mostProposed(),
                this + " can be at most " + mostProposed() + ", or no snapshot could hold the state");
    }

    public long mostProposed() {
        return switch (this) {
            case NEW_ACCOUNTS -> 600_000_000;
            case OPEN_HOLDS, FUNDING_REFERENCES -> 30_000_000;
            default -> max;
        };
    }

    @Override
    public String toString() {
        return Json.nameOf(this);
    }
}
