/// The receiving side of a payment by message: it checks each offer, shows it, and passes the verdict on.
package meridian.gateway.payee;
