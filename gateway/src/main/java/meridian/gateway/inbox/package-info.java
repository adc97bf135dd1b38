/// What waits for a bank's own system.
package meridian.gateway.inbox;
