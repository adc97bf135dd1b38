/// Keeps a token within its limits. All that a bank's gateways share of a day's sum is on the bank's own chain, so it
/// needs no disk of theirs. `model/sums.py` checks the rules.
package meridian.gateway.limit;
