package meridian.cli.payment;

import java.math.BigDecimal;

/// The transfers of a file that has been read whole, in its order.
interface PaymentFile extends Rows {
    /// Of all amounts as they were written, invalid rows included.
    BigDecimal total();

    /// As it is shown.
    Order order(int row);

    /// Whether sending it would use its id up.
    default boolean takesId(int row) {
        return whyInvalid(row) == null;
    }
}
