/// What joins a bank's gateways: the line from a spare to its writer, and the judgement that the writer has failed.
package meridian.client.core.failover;
