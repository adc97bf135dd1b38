package meridian.node.http;

import java.util.Set;
import meridian.protocol.json.Json;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.Writer;
import meridian.replica.membership.Membership;
import meridian.server.http.HttpError;
import meridian.server.http.Request;
import meridian.server.http.Response;

/// The routes through which a bank's operator reads the membership and offers acts.
final class Acts {
    private final Membership membership;

    Acts(Membership membership) {
        this.membership = membership;
    }

    /// The last executed height and the membership state there, in their binary encoding.
    Response state() {
        Membership.Current current = membership.current();
        if (current == null) throw new HttpError(503, "loading", "this node is still loading its state");
        return Response.of(
                200,
                "application/octet-stream",
                new Writer()
                        .u64(current.executed().height())
                        .put(current.state())
                        .toBytes());
    }

    /// An act that passes is offered to the members once. The caller repeats it until the state lists it.
    Response offer(Request request) {
        request.allowOnly(Set.of());
        membership.submit(new Bytes(request.body())).ifPresent(refusal -> {
            throw new HttpError(422, "act_refused", refusal);
        });
        return Response.json(200, Json.object().put("status", "offered"));
    }
}
