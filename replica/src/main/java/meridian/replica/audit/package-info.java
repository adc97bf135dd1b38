/// Holding members to account. Every node runs the evidence lane, which proves cheating whatever the transfer rate. A
/// watcher also checks every batch signature.
package meridian.replica.audit;
