package meridian.gateway.letter;

import java.util.List;
import java.util.UUID;
import meridian.gateway.iso.Seal;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.OperationProof;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What one bank's gateway says to another's in a letter. Each may arrive more than once.
public sealed interface Note extends Writable {
    /// In place of the name of a disk.
    long UNNAMED_DISK = 0;

    Variants<Note> VARIANTS = new Variants<Note>("note")
            .with(1, Offer.class, Offer::read)
            .with(2, Answer.class, in -> new Answer(SignedVerdict.read(in)))
            .with(3, Unpaid.class, Unpaid::read)
            .with(4, Inquiry.class, in -> new Inquiry(Ticket.read(in)))
            .with(5, Notice.class, Notice::read)
            .with(6, Noted.class, in -> new Noted(Ticket.Ref.read(in), in.oneOf(Reach.values()), readDisk(in)))
            .with(7, Copy.class, in -> new Copy(in.u16(), Notice.read(in)))
            .with(8, Copied.class, in -> new Copied(in.u16(), Ticket.Ref.read(in), readDisk(in)))
            .with(9, Reading.class, in -> new Reading(Ticket.Ref.read(in)))
            .with(20, Mirrored.class, in -> new Mirrored(new Bytes(in.raw(in.remaining()))))
            .with(21, Verdicts.class, in -> new Verdicts(in.u64(), in.list(Verdicts.MOST, Verdicts.Taken::read)))
            .with(22, VerdictsSeen.class, in -> new VerdictsSeen(in.u64(), in.list(Verdicts.MOST, Ticket.Ref::read)))
            .with(23, TextWanted.class, in -> new TextWanted(Ticket.Ref.read(in)))
            .with(24, TextGiven.class, in -> new TextGiven(Ticket.Ref.read(in), Notice.read(in)));

    /// From the payer: a message with one transaction, and what the payee needs to work out its seal.
    ///
    /// @param hasLongRef is written only if it is true, which takes version 4 of the rules
    /// @param mayWait whether its payer may keep it waiting. That takes version 5, and a long ref
    record Offer(
            UUID id,
            int keyId,
            Bytes salt,
            long deadlineMs,
            Bytes voucher,
            Bytes xml,
            boolean hasLongRef,
            boolean mayWait)
            implements Note {
        private static final int LONG_REF = 1;
        private static final int MAY_WAIT = 2;

        public Offer(UUID id, int keyId, Bytes salt, long deadlineMs, Bytes voucher, Bytes xml, boolean hasLongRef) {
            this(id, keyId, salt, deadlineMs, voucher, xml, hasLongRef, false);
        }

        static Offer read(Reader in) {
            UUID id = Ticket.readId(in);
            int keyId = in.u16() << Short.SIZE | in.u16();
            var salt = new Bytes(in.raw(Seal.SALT_BYTES));
            long deadlineMs = in.u64();
            var voucher = new Bytes(in.raw(Ticket.VOUCHER_BYTES));
            var xml = new Bytes(in.bytes(in.remaining()));
            if (in.remaining() == 0) return new Offer(id, keyId, salt, deadlineMs, voucher, xml, false);
            int mark = in.u8();
            MalformedException.require(mark == LONG_REF || mark == MAY_WAIT, "an offer's mark is 1 or 2");
            return new Offer(id, keyId, salt, deadlineMs, voucher, xml, true, mark == MAY_WAIT);
        }

        @Override
        public void write(Writer out) {
            Ticket.writeId(out, id).u16(keyId >>> Short.SIZE).u16(keyId & 0xFFFF);
            out.raw(salt.array()).u64(deadlineMs).raw(voucher.array()).put(xml);
            if (hasLongRef) out.u8(mayWait ? MAY_WAIT : LONG_REF);
        }
    }

    /// From the payee.
    record Answer(SignedVerdict verdict) implements Note {
        @Override
        public void write(Writer out) {
            out.put(verdict);
        }
    }

    /// From the payee: it can answer this offer only once it has read its feed. Release 4.0.0 drops it unread.
    record Reading(Ticket.Ref ref) implements Note {
        @Override
        public void write(Writer out) {
            out.put(ref);
        }
    }

    /// From the payer: where the ledger has used an offer's id. It is only a hint, and the payee fetches the receipt.
    /// From version 5 of the rules it also says where a [Notice]'s credit is, which may be forgotten.
    ///
    /// @param pass for that receipt. It is given, and written, only under version 4 of the rules
    record Unpaid(Ticket.Ref ref, long height, int index, long pass) implements Note {
        static Unpaid read(Reader in) {
            var hint = new Unpaid(Ticket.Ref.read(in), in.u64(), in.u32(), OperationProof.NO_PASS);
            if (in.remaining() == 0) return hint;
            long pass = in.u64();
            MalformedException.require(pass != OperationProof.NO_PASS, "a pass is never zero");
            return hint.with(pass);
        }

        public Unpaid with(long given) {
            return new Unpaid(ref, height, index, given);
        }

        @Override
        public void write(Writer out) {
            out.put(ref).u64(height).u32(index);
            if (pass != OperationProof.NO_PASS) out.u64(pass);
        }
    }

    /// From the payee. It is answered with an [Unpaid], or not at all.
    record Inquiry(Ticket ticket) implements Note {
        @Override
        public void write(Writer out) {
            out.put(ticket);
        }
    }

    /// A message that needs no verdict.
    ///
    /// @param paid null if it moves nothing
    record Notice(@Nullable Paid paid, Bytes xml) implements Note {
        static Notice read(Reader in) {
            return new Notice(in.optional(Paid::read), new Bytes(in.bytes(in.remaining())));
        }

        @Nullable
        public UUID transfer() {
            return paid == null ? null : paid.id();
        }

        public Ticket.Ref ref(int sender) {
            Hash hash = Sha256.of("notice-ref/1", out -> out.u16(sender).put(this));
            return new Ticket.Ref(hash.a(), hash.b());
        }

        @Override
        public void write(Writer out) {
            out.bool(paid != null);
            if (paid != null) out.put(paid);
            out.put(xml);
        }
    }

    /// What the receiver of a [Notice] needs to find its credit.
    ///
    /// @param original the id of the payment that it returns, or null
    record Paid(UUID id, int keyId, Bytes salt, @Nullable UUID original) implements Writable {
        static Paid read(Reader in) {
            return new Paid(
                    Ticket.readId(in),
                    in.u16() << Short.SIZE | in.u16(),
                    new Bytes(in.raw(Seal.SALT_BYTES)),
                    in.optional(Ticket::readId));
        }

        @Override
        public void write(Writer out) {
            Ticket.writeId(out, id).u16(keyId >>> Short.SIZE).u16(keyId & 0xFFFF);
            out.raw(salt.array()).bool(original != null);
            if (original != null) Ticket.writeId(out, original);
        }
    }

    /// How far a [Notice] has come at one of the receiver's gateways.
    ///
    /// @param disk that has it. It is named only under version 4 of the rules
    record Noted(Ticket.Ref ref, Reach reach, long disk) implements Note {
        @Override
        public void write(Writer out) {
            writeDisk(out.put(ref).u8(reach.ordinal()), disk);
        }
    }

    /// To the sender's other gateways, for them to keep and deliver too. Release 4.0.0 drops it unread.
    record Copy(int receiver, Notice notice) implements Note {
        @Override
        public void write(Writer out) {
            out.u16(receiver).put(notice);
        }
    }

    /// A [Copy] is on the disk of one of them.
    record Copied(int receiver, Ticket.Ref ref, long disk) implements Note {
        @Override
        public void write(Writer out) {
            writeDisk(out.u16(receiver).put(ref), disk);
        }
    }

    /// Between the mirrors of one bank's gateways. It goes only to one that has shown that it has a mirror.
    record Mirrored(Bytes word) implements Note {
        @Override
        public void write(Writer out) {
            out.raw(word.array());
        }
    }

    /// To the payee's other gateways: what its system has said at this one. It goes only to one that has a mirror.
    record Verdicts(long number, List<Taken> taken) implements Note {
        public static final int MOST = 2000;

        /// One verdict.
        ///
        /// @param code the reason of a rejection, or empty
        /// @param account that an acceptance names in place of the offer's
        public record Taken(
                Ticket.Ref ref, String code, @Nullable AccountId account) implements Writable {
            static Taken read(Reader in) {
                var taken = new Taken(Ticket.Ref.read(in), in.text(4), in.optional(key -> AccountId.ofKey(key.i64())));
                MalformedException.require(
                        taken.code.isEmpty() || Seal.isCode(taken.code), "a reason is capitals and digits");
                return taken;
            }

            @Override
            public void write(Writer out) {
                out.put(ref).text(code).bool(account != null);
                if (account != null) out.i64(account.key());
            }
        }

        @Override
        public void write(Writer out) {
            out.u64(number).list(taken);
        }
    }

    /// That gateway takes no other verdict on those offers any more.
    ///
    /// @param contested those on which it has taken another already
    record VerdictsSeen(long number, List<Ticket.Ref> contested) implements Note {
        @Override
        public void write(Writer out) {
            out.u64(number).list(contested);
        }
    }

    /// From the payee of an offer that is paid, whose record has lost its message. It takes version 5 of the rules.
    record TextWanted(Ticket.Ref ref) implements Note {
        @Override
        public void write(Writer out) {
            out.put(ref);
        }
    }

    /// The payer's answer: that message, and what opens its seal.
    record TextGiven(Ticket.Ref ref, Notice notice) implements Note {
        @Override
        public void write(Writer out) {
            out.put(ref).put(notice);
        }
    }

    private static long readDisk(Reader in) {
        if (in.remaining() == 0) return UNNAMED_DISK;
        long disk = in.i64();
        MalformedException.require(disk != UNNAMED_DISK, "a disk's name is never zero");
        return disk;
    }

    private static void writeDisk(Writer out, long disk) {
        if (disk != UNNAMED_DISK) out.i64(disk);
    }

    static byte[] encode(Note note) {
        return Writer.encode(out -> VARIANTS.write(out, note));
    }
}
