package meridian.protocol.act;

import java.util.List;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Names;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// An act that took effect, as the ledger lists it. It holds values and no prose, since it is part of the state.
public record Enactment(Moment at, Deed deed) implements Writable {
    /// What was done.
    public sealed interface Deed extends Writable {
        Variants<Deed> VARIANTS = new Variants<Deed>("deed")
                .with(1, Swapped.class, in -> new Swapped(Names.read(in), Names.read(in), in.optional(Complaint::read)))
                .with(2, Rekeyed.class, in -> new Rekeyed(Names.read(in), PublicKey.read(in)))
                .with(3, Convicted.class, in -> new Convicted(Names.read(in), PublicKey.read(in)))
                .with(4, Governed.class, in -> new Governed(Proposal.read(in), in.u16()))
                .with(5, Restarted.class, in -> new Restarted(in.list(Committee.MAX_SIZE, Names::read)))
                .with(6, Safeguarded.class, _ -> new Safeguarded())
                .with(7, Resized.class, in -> new Resized(in.u8(), Reseating.read(in)));

        String describe();
    }

    /// There is no complaint if the member could no longer hold a seat.
    public record Swapped(
            String leaving, String joining, @Nullable Complaint complaint) implements Deed {
        @Override
        public String describe() {
            String cause = complaint == null ? "could no longer hold it" : "was " + Json.nameOf(complaint.reason());
            return joining + " takes the seat of " + leaving + ", which " + cause;
        }

        @Override
        public void write(Writer out) {
            out.text(leaving).text(joining).optional(complaint);
        }
    }

    public record Resized(int size, Reseating seats) implements Deed {
        @Override
        public String describe() {
            return seats.leaving().isEmpty()
                    ? "the committee grows to " + size + " seats, with " + String.join(", ", seats.joining())
                    : "the committee shrinks to " + size + " seats, without " + String.join(", ", seats.leaving());
        }

        @Override
        public void write(Writer out) {
            out.u8(size).put(seats);
        }
    }

    public record Rekeyed(String node, PublicKey votingKey) implements Deed {
        @Override
        public String describe() {
            return node + " takes the new voting key " + votingKey;
        }

        @Override
        public void write(Writer out) {
            out.text(node).put(votingKey);
        }
    }

    public record Convicted(String node, PublicKey votingKey) implements Deed {
        @Override
        public String describe() {
            return node + " is convicted of cheating with the voting key " + votingKey;
        }

        @Override
        public void write(Writer out) {
            out.text(node).put(votingKey);
        }
    }

    public record Governed(Proposal proposal, int approvals) implements Deed {
        @Override
        public String describe() {
            return proposal.change().describe() + (approvals == 1 ? "" : ", approved by " + approvals + " banks");
        }

        @Override
        public void write(Writer out) {
            out.put(proposal).u16(approvals);
        }
    }

    public record Restarted(List<String> members) implements Deed {
        @Override
        public String describe() {
            return "a restart ceremony seats " + String.join(", ", members);
        }

        @Override
        public void write(Writer out) {
            out.list(members, Writer::text);
        }
    }

    public record Safeguarded() implements Deed {
        @Override
        public String describe() {
            return "from now money takes the treasury keys of over a third of the banks";
        }

        @Override
        public void write(Writer out) {}
    }

    public static Enactment read(Reader in) {
        return new Enactment(Moment.read(in), Deed.VARIANTS.read(in));
    }

    @Override
    public void write(Writer out) {
        Deed.VARIANTS.write(out.put(at), deed);
    }
}
