/// Keeps the payments that may wait, and gives each to the payer when its turn has come. `journal/queue.md` has the
/// rules, and `model/waiting.py` checks them.
package meridian.gateway.queue;
