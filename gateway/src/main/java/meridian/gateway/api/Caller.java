package meridian.gateway.api;

import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.protocol.operation.Kind;

/// The holder of one of a bank's tokens.
public record Caller(Tenant tenant, Grant grant) {
    static final String MISSING_SCOPE = "missing_scope";

    boolean may(Scope scope) {
        return grant.scopes().contains(scope);
    }

    /// Whoever can send an operation must be able to give it up.
    boolean maySend(Kind kind) {
        return may(Scope.of(kind)) || (kind == Kind.CANCEL && may(Scope.TREASURY));
    }

    String lacks(Scope scope) {
        return "this takes a token with the scope '" + scope.label() + "', which '" + grant.name() + "' lacks";
    }

    /// Who it is, for the log.
    String name() {
        return tenant.name() + "/" + grant.name();
    }
}
