/// What a bank's operator sees of its messages: how they end, and whether its system polls.
package meridian.gateway.tally;
