package meridian.gateway.courier;

/// Where a [Consignment] stands. It only goes forward, and may skip any state.
sealed interface ConsignmentState {
    /// Whether the transfer was made is still to be found out.
    sealed interface Unproven extends ConsignmentState {
        Doubt doubt();

        Unproven with(Doubt next);
    }

    /// The loss of any one disk can no longer lose it. Its sender may stop once the ledger has its [mark][KeptMarks].
    sealed interface Kept extends ConsignmentState {
        Mark mark();

        Kept with(Mark next);
    }

    /// Its transfer is about to be signed, so it only waits.
    record Intended(Doubt doubt) implements Unproven {
        @Override
        public Intended with(Doubt next) {
            return new Intended(next);
        }
    }

    /// An earlier life has left it. It goes out, since no receiver shows one that is unpaid.
    record Doubted(Doubt doubt) implements Unproven {
        @Override
        public Doubted with(Doubt next) {
            return new Doubted(next);
        }
    }

    /// Its transfer was made, and it seeks a second disk. One that moves nothing stays here until it is taken.
    ///
    /// @param isSeeking whether a further request for that disk is planned
    record Paid(boolean isSeeking) implements ConsignmentState {}

    /// It is on two disks, and goes out until it is taken.
    record Safe(Mark mark) implements Kept {
        @Override
        public Safe with(Mark next) {
            return new Safe(next);
        }
    }

    /// The receiver's system has acknowledged it. It stays until its mark is set, so that no crash comes between the
    /// two.
    record Taken(Mark mark) implements Kept {
        @Override
        public Taken with(Mark next) {
            return new Taken(next);
        }
    }

    /// It is in the courier's hands no more.
    record Gone() implements ConsignmentState {}

    /// The search for a transfer.
    ///
    /// @param unusedSinceMs the ledger time at which its id was first found unused, or 0
    /// @param unusedSinceNanos the same by the loop's clock
    record Doubt(boolean isLookingUp, long unusedSinceMs, long unusedSinceNanos) {
        static final Doubt FRESH = new Doubt(false, 0, 0);

        Doubt lookingUp(boolean isNow) {
            return new Doubt(isNow, unusedSinceMs, unusedSinceNanos);
        }
    }

    enum Mark {
        WANTED,
        UNDER_WAY,
        /// It is wanted again at the next occasion.
        FAILED,
        /// The same, but the bank is suspended and can set none, so its callers do not wait for it.
        BARRED,
        /// Or it needs none.
        SET
    }
}
