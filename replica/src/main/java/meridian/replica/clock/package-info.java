/// The time that a node goes by, which does not follow a step of its machine's clock.
package meridian.replica.clock;
