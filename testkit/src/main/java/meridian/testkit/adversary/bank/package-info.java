/// A hostile bank as a real process. It holds the bank's keys, and keeps none of the SDK's limits.
package meridian.testkit.adversary.bank;
