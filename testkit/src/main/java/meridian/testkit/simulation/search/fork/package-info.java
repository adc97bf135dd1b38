/// The plot in which more than f liars fork the ledger with an early certificate.
package meridian.testkit.simulation.search.fork;
