/// When a leader should go, and who leads next. Policies only: they are told the time, and answer with data. None of
/// them can affect safety.
package meridian.replica.liveness;
