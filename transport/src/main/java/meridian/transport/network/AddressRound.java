package meridian.transport.network;

import java.net.InetAddress;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/// Which of a name's addresses one lane dials next. It tries each before it repeats any, in whatever order the name
/// service lists them.
final class AddressRound {
    private final Set<InetAddress> tried = new HashSet<>();
    private @Nullable InetAddress last;

    /// @param proven where any lane last reached the node
    InetAddress next(List<InetAddress> addresses, @Nullable InetAddress proven) {
        tried.retainAll(addresses);
        if (tried.containsAll(addresses)) tried.clear();
        List<InetAddress> untried =
                addresses.stream().filter(address -> !tried.contains(address)).toList();
        InetAddress next = proven != null && untried.contains(proven) ? proven : untried.getFirst();
        tried.add(next);
        last = next;
        return next;
    }

    /// The last attempt has succeeded, so the round is over. Returns its address.
    @Nullable
    InetAddress reached() {
        tried.clear();
        return last;
    }

    /// The last attempt was never made, since another gateway's had the connection's place.
    void takeBack() {
        tried.remove(last);
    }
}
