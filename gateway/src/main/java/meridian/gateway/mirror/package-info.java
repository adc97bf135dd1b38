/// Keeps rows that never change at all of a bank's gateways, and says when one is on two disks.
package meridian.gateway.mirror;
