/// A small asynchronous HTTP/1.1 server on Netty, shared by nodes and gateways: routes, bounded requests, and
/// responses that stream at the caller's pace.
package meridian.server.http;
