/// Shrinks consecutive stored blocks without loss, by leaving out what follows from the rest.
package meridian.replica.packing;
