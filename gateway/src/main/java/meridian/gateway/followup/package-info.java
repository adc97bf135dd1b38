/// What a bank sends about an earlier payment: returns and status requests.
package meridian.gateway.followup;
