package meridian.server.http;

/// What a request is, for its party's budgets. A [Routes.Guard] says so.
public enum Work {
    /// Bounded only in memory.
    OTHER,
    /// It may be what ends an overload, so it has a little memory and a few connections apart from its party's others.
    OPERATING,

    /// It fetches what other parties' writes wait for. It is like [#OTHER], but [may reply][#mayReply].
    POLL,

    /// It passes its party's [Door], and counts there until it has its answer.
    WRITE,

    /// A write that may wait for another, so its wait shows no overload. It counts until its handler has taken it.
    WRITE_IN_TURN,

    /// A write that waits for another party, or the reply that ends such a wait. Only its body tells which, so its
    /// handler does the refusing when the party is [overloaded][Request#isOverloaded].
    WRITE_OR_REPLY,

    /// A write that the handler cannot serve for a reason of its own, which the caller should hear. It is refused only
    /// if bodies come faster than they can be read.
    WRITE_IN_OUTAGE,

    /// It has memory, connections and threads apart from its party's writes, and takes its turn in a [ReadQueue].
    READ;

    boolean isWrite() {
        return this != OTHER && this != OPERATING && this != POLL && this != READ;
    }

    /// Whether it may be what ends open work. A party has connections for that which its new work cannot fill.
    boolean mayReply() {
        return this == POLL || this == WRITE_OR_REPLY;
    }
}
