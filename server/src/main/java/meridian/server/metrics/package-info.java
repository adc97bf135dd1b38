/// The Prometheus metrics that nodes and gateways both publish.
package meridian.server.metrics;
