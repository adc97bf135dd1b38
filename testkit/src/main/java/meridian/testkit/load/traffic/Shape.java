package meridian.testkit.load.traffic;

import meridian.cli.layout.BankShares;

/// Who pays whom. Shares are from 0 to 1, and 0 switches a feature off.
///
/// @param skew the Zipf exponent for accounts within a bank, from 0 (uniform) up to but excluding 1
/// @param declineShare of all transfers, those for more money than exists
/// @param dominantBankShare of all transfers, those that the first bank sends
/// @param hotPayerShare of the first bank's transfers, those from one account
/// @param hotPayeeShare of all transfers, those to one account
/// @param tinyBankRate how many a second the last bank sends
public record Shape(
        BankShares banks,
        double skew,
        double declineShare,
        double dominantBankShare,
        double hotPayerShare,
        double hotPayeeShare,
        double tinyBankRate) {
    public static final Shape USUAL = new Shape(BankShares.RANK, 0.99, 0.01, 0, 0, 0, 0);

    /// Traffic that moves no money.
    public static final Shape ALL_DECLINED = new Shape(BankShares.RANK, 0.99, 1, 0, 0, 0, 0);

    public Shape {
        for (double share : new double[] {declineShare, dominantBankShare, hotPayerShare, hotPayeeShare}) {
            if (!(share >= 0 && share <= 1)) throw new IllegalArgumentException("a share is from 0 to 1");
        }
        if (!(skew >= 0 && skew < 1)) throw new IllegalArgumentException("the skew is from 0 to below 1");
        if (!(tinyBankRate >= 0)) throw new IllegalArgumentException("a rate cannot be negative");
    }

    public Shape withoutTinyBank() {
        return new Shape(banks, skew, declineShare, dominantBankShare, hotPayerShare, hotPayeeShare, 0);
    }
}
