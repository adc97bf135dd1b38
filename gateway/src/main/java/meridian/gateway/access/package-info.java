/// Who may do what through a gateway: a bank's tokens, with their scopes and limits.
package meridian.gateway.access;
