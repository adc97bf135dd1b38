package meridian.gateway.courier;

import java.util.List;
import meridian.client.post.Letter;
import meridian.gateway.store.Spool;
/// What comes to a [Depot].

sealed interface DepotEvent {
    /// A message from this bank's system, or from another of its gateways.
    ///
    /// @param isDue whether it is paid or moves nothing. Otherwise its transfer is about to be signed
    record Handed(Depot.Name name, Consignment.Text text, boolean isDue, CourierCaller caller) implements DepotEvent {}

    /// All that the spool has, the oldest first.
    record Listed(List<Spool.Item> items) implements DepotEvent {}

    /// For the consignment that has this name, if any.
    record ToName(Depot.Name name, ConsignmentEvent event) implements DepotEvent {}

    record ToConsignment(Consignment consignment, ConsignmentEvent event) implements DepotEvent {}

    /// A letter has stood for long enough.
    record Withdraw(int bank, Letter letter) implements DepotEvent {}
}
