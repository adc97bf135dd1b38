package meridian.gateway.payer;

/// What a [BankPayer] needs beside the ledger to pay by offer. All of it belongs to one life of a bank's messages.
public record OfferParts(Offers offers, Vouchers vouchers, Safekeeping safekeeping, Allowance allowance) {}
