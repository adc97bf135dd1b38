package meridian.testkit.load.check;

import meridian.testkit.load.traffic.TransferFields;

/// A transfer as a node lists it. Accounts are `AccountId` keys.
public record Posting(
        long height, int index, long idHigh, long idLow, long from, long to, long amount, boolean applied) {
    TransferFields fields() {
        var fields = new TransferFields();
        fields.idHigh = idHigh;
        fields.idLow = idLow;
        fields.from = from;
        fields.to = to;
        fields.amount = amount;
        return fields;
    }
}
