package meridian.protocol.proof;

import static meridian.protocol.wire.MalformedException.require;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.roster.Approval;
import meridian.protocol.roster.Roster;
import meridian.protocol.vote.Commit;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The consortium's word, in place of a committee that can no longer speak, on where its epoch ended.
///
/// @param banks who may approve, proved by the committee that is replaced
/// @param approvals a bank's first is under its key in that roster. A further one is under a key that it got in voided
///     blocks, for the nodes that have executed those
public record Restart(Order order, ProvenRoster banks, List<Approval> approvals) implements Writable {
    /// The results that the banks sign.
    ///
    /// @param ends the result of the restart's own block. If the outage began after a swap was executed and before
    ///     it was certified, that swap's result comes first
    /// @param undisputed if another branch may have been certified, the last height that both are known to share
    public record Order(List<Commit> ends, OptionalLong undisputed) implements Signable {
        private static final int MAX_ENDS = 2;

        /// With no fork.
        public Order(List<Commit> ends) {
            this(ends, OptionalLong.empty());
        }

        public Order {
            ends = List.copyOf(ends);
            require(
                    !ends.isEmpty() && ends.size() <= MAX_ENDS && ends.stream().allMatch(Commit::endsEpoch),
                    "a restart ends one or two epochs");
        }

        /// The epoch whose committee is lost.
        public long epoch() {
            return ends.getFirst().epoch();
        }

        /// Whether a result of this height may be of an abandoned branch, for all that a certificate of `certified`
        /// shows. That is the result itself, or a later one whose history holds it.
        boolean disputes(long height, Commit certified) {
            return height > undisputed.orElse(Long.MAX_VALUE)
                    && certified.height() < ends.getLast().height()
                    && !ends.contains(certified);
        }

        public Hash hash() {
            return Sha256.of(purpose(), this);
        }

        @Override
        public String purpose() {
            return "restart/1";
        }

        public static Order read(Reader in) {
            OptionalLong undisputed = in.version(2) == 2 ? OptionalLong.of(in.u64()) : OptionalLong.empty();
            return new Order(in.list(MAX_ENDS, Commit::read), undisputed);
        }

        @Override
        public void write(Writer out) {
            undisputed.ifPresent(height -> out.version(2).u64(height));
            out.list(ends);
        }
    }

    public Restart {
        approvals = List.copyOf(approvals);
    }

    public List<Handover> handovers() {
        return IntStream.range(0, order.ends().size())
                .<Handover>mapToObj(step -> new Handover.Restarted(this, step))
                .toList();
    }

    /// Refuses unless more than two thirds of the governors of that epoch approve.
    void check(EpochChain chain) {
        Roster roster = banks.verified(chain);
        require(roster.committee().epoch() == order.epoch(), "the restart is approved by the banks of another epoch");
        require(rosterHeight() < order.ends().getFirst().height(), "the restart leaves out a certified height");
        var first = new LinkedHashMap<String, Approval>();
        approvals.forEach(each -> first.putIfAbsent(each.bank(), each));
        Approval.requireConsortium(order, List.copyOf(first.values()), roster, chain.domain());
    }

    /// Whether the consortium of another roster has signed too. A change of a governance key, or of a bank's
    /// standing, ends no epoch, so [#check] alone counts signatures that a later roster does not.
    boolean isBackedBy(Roster roster, SigningDomain domain) {
        long signers = roster.governors().stream()
                .filter(bank -> !bank.suspended())
                .filter(bank -> approvals.stream()
                        .anyMatch(approval -> approval.bank().equals(bank.name())
                                && domain.verify(bank.governanceKey(), order, approval.signature())))
                .count();
        return signers >= Approval.needed(roster);
    }

    /// The height as of which it counts the banks and their keys.
    public long rosterHeight() {
        return banks.certificate().statement().height();
    }

    public static Restart read(Reader in) {
        return new Restart(Order.read(in), ProvenRoster.read(in), in.list(Roster.MAX_BANKS, Approval::read));
    }

    @Override
    public void write(Writer out) {
        out.put(order).put(banks).list(approvals);
    }
}
