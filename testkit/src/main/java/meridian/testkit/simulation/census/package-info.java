/// Counts what a consortium of any size sends, syncs and checks, and how long its banks wait, on simulated time.
package meridian.testkit.simulation.census;
