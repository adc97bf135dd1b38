package meridian.client;

/// What all the attempts at one operation add up to. A refusal speaks only for its own attempt: another copy may still
/// be in a socket or in the bank's other gateway. So the operation is refused only if every attempt was.
///
/// Not safe for several threads.
public final class Attempts {
    private int unrefused;
    private Answer latest = Answer.uncertified(Status.PENDING, Reasons.TIMEOUT);

    /// An attempt is about to leave. Until it is refused it may apply, also if its answer never comes.
    public void begin() {
        unrefused++;
    }

    /// Takes one attempt's answer, and returns the [#answer] of all.
    public Answer answered(Answer answer) {
        if (answer.status().isTurnedAway()) unrefused--;
        boolean isFirstCertified =
                answer.status().isCertified() && !latest.status().isCertified();
        if (latest.status().isOpen() || isFirstCertified) latest = answer;
        return answer();
    }

    /// The first certified answer, or else the first final one. Without one it is `REFUSED` or `UNKNOWN` if none of
    /// these attempts can apply, and otherwise `PENDING`.
    public Answer answer() {
        return unrefused > 0 ? latest.besideOpenAttempt() : latest;
    }
}
