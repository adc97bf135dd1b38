/// Who may do what through a gateway: a bank's tokens and their scopes.
package meridian.gateway.access;
