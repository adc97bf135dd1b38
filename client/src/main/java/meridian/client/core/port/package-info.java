/// What a gateway is given: its loop, network, settings and stores.
package meridian.client.core.port;
