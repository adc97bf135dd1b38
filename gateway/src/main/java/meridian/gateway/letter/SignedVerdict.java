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

/// A payee's word on one offer. Its gateway signs the root of all that it says in a tick, and gives each payer a path.
public record SignedVerdict(Word word, TreePath path, Stamp stamp) implements Writable {
    /// An acceptance or a rejection.
    ///
    /// @param code the reason of a rejection, or empty
    /// @param account the number of the one to credit, or 0 in a rejection
    /// @param payByMs the ledger time at which an acceptance ends, or 0 in a rejection
    public record Word(Ticket.Ref ref, String code, long account, long payByMs) implements Writable {
        static Word read(Reader in) {
            var word = new Word(Ticket.Ref.read(in), in.text(4), in.u64(), in.u64());
            MalformedException.require(word.accepts() || Seal.isCode(word.code), "a reason is capitals and digits");
            MalformedException.require(word.account <= AccountId.MAX_NUMBER, "no account has this number");
            return word;
        }

        public boolean accepts() {
            return code.isEmpty();
        }

        @Override
        public void write(Writer out) {
            out.put(ref).text(code).u64(account).u64(payByMs);
        }
    }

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
