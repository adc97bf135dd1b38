/// Both ends of the messages that need no verdict.
package meridian.gateway.courier;
