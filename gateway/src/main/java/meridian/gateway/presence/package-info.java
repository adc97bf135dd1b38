/// Whether a bank has signed off for maintenance.
package meridian.gateway.presence;
