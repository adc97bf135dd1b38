/// The two bounds on what a peer can cost: a [TokenBucket] for a rate, and a [Mailbox] for what may wait.
/// A [Pacer] joins them.
package meridian.protocol.flow;
