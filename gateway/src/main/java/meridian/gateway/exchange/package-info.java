/// Joins the parts of a bank's messages, and begins and ends them. `docs/payments.md` has the rules, and
/// `model/messages.py` checks them.
package meridian.gateway.exchange;
