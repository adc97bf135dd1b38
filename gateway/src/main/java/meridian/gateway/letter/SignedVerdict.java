package meridian.gateway.letter;

import java.util.List;
import java.util.stream.IntStream;
import meridian.gateway.iso.Seal;
import meridian.protocol.crypto.Merkle;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Signable;
import meridian.protocol.crypto.Signature;
import meridian.protocol.crypto.Signer;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.TreePath;
import meridian.protocol.proof.TreeRoot;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// A payee's word on one offer. Its gateway signs the root of all that it says in a tick, and gives each payer a path.
public record SignedVerdict(Word word, TreePath path, Stamp stamp) implements Writable {
    /// An acceptance or a rejection.
    ///
    /// @param code the reason of a rejection, or empty
    /// @param account the number of the one to credit, or 0 in a rejection
    /// @param payByMs the ledger time at which an acceptance ends, or 0 in a rejection
    /// @param sight of an acceptance under version 5 of the rules. Null in any other word
    public record Word(
            Ticket.Ref ref,
            String code,
            long account,
            long payByMs,
            @Nullable Sight sight) implements Writable {
        /// Stands in place of an acceptance's empty code if a sight follows. No earlier release can read it.
        private static final String SIGHTED = "+";

        public Word {
            if (sight != null && !code.isEmpty()) throw new IllegalArgumentException("a rejection has no sight");
        }

        public Word(Ticket.Ref ref, String code, long account, long payByMs) {
            this(ref, code, account, payByMs, null);
        }

        static Word read(Reader in) {
            var ref = Ticket.Ref.read(in);
            String code = in.text(4);
            Word word = code.equals(SIGHTED)
                    ? new Word(ref, "", in.u64(), in.u64(), new Sight(in.u64(), in.i64()))
                    : new Word(ref, code, in.u64(), in.u64());
            MalformedException.require(word.accepts() || Seal.isCode(word.code), "a reason is capitals and digits");
            MalformedException.require(word.account <= AccountId.MAX_NUMBER, "no account has this number");
            return word;
        }

        public boolean accepts() {
            return code.isEmpty();
        }

        @Override
        public void write(Writer out) {
            out.put(ref).text(sight == null ? code : SIGHTED).u64(account).u64(payByMs);
            if (sight != null) out.u64(sight.seen).i64(sight.branch);
        }
    }

    /// How far the payee had looked for a copy of the payment. The ledger looks from there on.
    ///
    /// @param seen the height through which the payee's gateway had every credit
    /// @param branch on which that height lies, by the same proof
    public record Sight(long seen, long branch) {}

    /// What is signed.
    public record Root(int payee, TreeRoot words) implements Signable {
        @Override
        public String purpose() {
            return "payee-verdicts/1";
        }

        @Override
        public void write(Writer out) {
            out.u16(payee).put(words);
        }
    }

    /// By one of the payee's payment keys.
    public record Stamp(Root root, PublicKey key, Signature signature) {
        public boolean isValid(SigningDomain domain) {
            return domain.verify(key, root, signature);
        }
    }

    public static List<SignedVerdict> signAll(int payee, List<Word> words, SigningDomain domain, Signer signer) {
        Merkle tree = Merkle.of(
                words.stream().map(word -> Merkle.leaf(word.encoded())).toList());
        var root = new Root(payee, new TreeRoot(words.size(), tree.root()));
        var stamp = new Stamp(root, signer.key(), domain.sign(signer, root));
        return IntStream.range(0, words.size())
                .mapToObj(i -> new SignedVerdict(words.get(i), TreePath.in(tree, i), stamp))
                .toList();
    }

    /// That an acceptance names. It is at the bank that signed.
    public AccountId account() {
        return new AccountId(stamp.root.payee, word.account);
    }

    /// The caller checks the stamp.
    public boolean isUnderItsStamp() {
        return path.leads(Merkle.leaf(word.encoded()), stamp.root.words);
    }

    public static SignedVerdict read(Reader in) {
        return new SignedVerdict(
                Word.read(in),
                TreePath.read(in),
                new Stamp(new Root(in.u16(), TreeRoot.read(in)), PublicKey.read(in), Signature.read(in)));
    }

    @Override
    public void write(Writer out) {
        out.put(word).put(path).put(stamp.root).put(stamp.key).put(stamp.signature);
    }
}
