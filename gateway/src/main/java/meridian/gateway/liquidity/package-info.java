/// The floors that a bank sets on its accounts, and the watch that is kept on them.
package meridian.gateway.liquidity;
