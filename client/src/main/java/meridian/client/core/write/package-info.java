/// The writer's work: admitting each id once, signing batches, following the bank's chain, and answering callers.
package meridian.client.core.write;
