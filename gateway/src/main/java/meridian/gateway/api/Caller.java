package meridian.gateway.api;

import meridian.client.Reasons;
import meridian.gateway.access.Grant;
import meridian.gateway.access.Scope;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.json.Invalid;
import meridian.gateway.limit.Spender;
import meridian.protocol.operation.Kind;
import meridian.server.http.Audit;
import org.jspecify.annotations.Nullable;

/// The holder of one of a bank's tokens.
public record Caller(Tenant tenant, Grant grant, TokenLimits limits) {
    static final String MISSING_SCOPE = "missing_scope";

    public Caller(Tenant tenant, Grant grant) {
        this(tenant, grant, TokenLimits.NONE);
    }

    /// Null unless it is limited.
    @Nullable
    Spender spender() {
        return limits.isAny() ? tenant.spenders().of(grant.name(), limits) : null;
    }

    /// The inbox is the whole bank's, and a verdict can steer any payment to any account.
    void requireAllAccounts(String what) {
        if (limits.accounts().isEmpty()) return;
        Audit.logDenial(name(), what, Reasons.ACCOUNT_NOT_ALLOWED);
        throw new Invalid(
                403, Reasons.ACCOUNT_NOT_ALLOWED, what + " takes a token that is not limited to certain accounts");
    }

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
