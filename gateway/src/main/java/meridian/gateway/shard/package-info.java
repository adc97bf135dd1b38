/// The threads that run a bank's payments, in turns that each end with one flush.
package meridian.gateway.shard;
