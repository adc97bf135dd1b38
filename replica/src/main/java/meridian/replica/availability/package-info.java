/// Getting each batch to the members that must vote on it. Policies only: they are told the time, and answer with
/// data.
package meridian.replica.availability;
