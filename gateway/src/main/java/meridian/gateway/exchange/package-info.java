/// Ask, then pay: offers to the payee's bank, its inbox and its verdicts, and how it learns the outcome.
/// `docs/payments.md`
/// has the rules, and `model/messages.py` checks them.
package meridian.gateway.exchange;
