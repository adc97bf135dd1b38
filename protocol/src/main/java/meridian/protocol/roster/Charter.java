package meridian.protocol.roster;

import static meridian.protocol.wire.MalformedException.require;

import meridian.protocol.wire.Reader;
import org.jspecify.annotations.Nullable;

/// A bank's class and quotas. It is written as flags in the byte of a [FlaggedKey], none of which [#EQUAL] sets. So a
/// bank from before version 3 of the rules keeps its encoding.
///
/// @param governs whether it votes and may hold nodes. If not it is a participant, which only pays and is paid
/// @param sharesEqually whether it is one of those among whom the parameters for accounts and holds are divided. That
///     never changes, so that nothing which happens to one bank moves another's quotas
/// @param quotas its own, in place of that share
public record Charter(
        boolean governs, boolean sharesEqually, @Nullable Quotas quotas) {
    public static final Charter EQUAL = new Charter(true, true, null);

    private static final int PARTICIPANT = 4;
    private static final int HAS_QUOTAS = 8;
    private static final int NO_SHARE = 16;

    public Charter {
        require(sharesEqually || quotas != null, "a bank has a share or quotas of its own");
    }

    /// What a bank's description asks for.
    public static Charter asked(boolean governs, @Nullable Quotas quotas) {
        return new Charter(governs, true, quotas);
    }

    /// What a founder that asks for this gets.
    public Charter ofFounder() {
        return governs ? this : beside(Quotas.OF_A_PARTICIPANT);
    }

    /// What a bank that asks for this gets on joining that roster, under version 3 of the rules.
    public Charter ofNewcomerTo(Roster roster) {
        return beside(governs ? roster.equalShare() : Quotas.OF_A_PARTICIPANT);
    }

    public Charter governing(boolean isGovernor) {
        return new Charter(isGovernor, sharesEqually, quotas);
    }

    /// Null leaves its quotas as they are.
    public Charter with(@Nullable Quotas own) {
        return own == null ? this : new Charter(governs, sharesEqually, own);
    }

    private Charter beside(Quotas byDefault) {
        return new Charter(governs, false, quotas == null ? byDefault : quotas);
    }

    int flags() {
        return (governs ? 0 : PARTICIPANT) | (quotas == null ? 0 : HAS_QUOTAS) | (sharesEqually ? 0 : NO_SHARE);
    }

    static Charter read(int flags, Reader in) {
        require(flags < 2 * NO_SHARE, "unknown flags");
        return new Charter(
                (flags & PARTICIPANT) == 0,
                (flags & NO_SHARE) == 0,
                (flags & HAS_QUOTAS) == 0 ? null : Quotas.read(in));
    }
}
