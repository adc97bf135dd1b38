/// A liar that follows no script: a seed decides which messages it composes, from what, for whom and when.
package meridian.testkit.simulation.search.liar;
