/// Every decision of a gateway, with no threads, sockets, files or clocks. [meridian.client.core.Gateway] is the way
/// in. All the rest is internal and confined to its loop, in packages that each use only those after them: `read`,
/// `failover`, `write`, `trust` and `port`.
package meridian.client.core;
