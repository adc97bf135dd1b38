/// The paying side of a payment by message: it offers each transaction, and settles it by the verdict.
package meridian.gateway.payer;
