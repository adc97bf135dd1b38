/// How hard the ledger is working, and how much and how often a leader proposes. Policies only: they are told the
/// time, and answer with data.
package meridian.replica.flow;
