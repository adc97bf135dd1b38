package meridian.gateway.payee;

import java.util.zip.CRC32C;
import meridian.gateway.letter.Note;
import meridian.protocol.wire.Bytes;
/// Tells a copy of an offer's letter from another offer under its id, without reading its XML. Copies come when the
/// gateway is slow. A payer that gives two texts one mark only has the second ignored.

record OfferMark(
        int payer,
        long deadlineMs,
        int keyId,
        Bytes salt,
        Bytes voucher,
        int textBytes,
        long textSum,
        boolean mayWait) {
    static OfferMark of(int payer, Note.Offer letter) {
        var sum = new CRC32C();
        sum.update(letter.xml().array());
        return new OfferMark(
                payer,
                letter.deadlineMs(),
                letter.keyId(),
                letter.salt(),
                letter.voucher(),
                letter.xml().size(),
                sum.getValue(),
                letter.mayWait());
    }
}
