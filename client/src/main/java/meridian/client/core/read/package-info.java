/// Proven reads: lookups, balances, receipts, the feed and the roster.
package meridian.client.core.read;
