package meridian.gateway.iso;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.security.MessageDigest;
import java.util.HashMap;
import java.util.Map;
import meridian.client.day.Statement;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// All that a camt says beyond the ledger's entries. That can change at any moment, so it is read once, before the
/// first byte, and waits in temporary files. The report's ids end in its digests.
public final class CamtDetails implements Closeable {
    /// What is not known is empty.
    public interface Source {
        Source NONE = new Source() {};

        default String ibanOf(AccountId own) throws IOException {
            return "";
        }

        default String bicOf(int bank) {
            return "";
        }

        default EntryText textOf(FeedEntry entry) {
            return EntryText.NONE;
        }
    }

    /// @param digest of all its details
    record OfAccount(String iban, long digest) implements Writable {
        static OfAccount read(Reader in) {
            return new OfAccount(in.text(in.remaining()), in.i64());
        }

        @Override
        public void write(Writer out) {
            out.text(iban).i64(digest);
        }
    }

    private final ReportSpool accounts;
    private final ReportSpool entries;
    private final Map<Integer, String> bics = new HashMap<>();
    private long digest;

    private CamtDetails(Statement statement) throws IOException {
        accounts = new ReportSpool(statement.newTemporaryFile());
        try {
            entries = new ReportSpool(statement.newTemporaryFile());
        } catch (IOException e) {
            accounts.close();
            throw e;
        }
    }

    /// It serves one writing of the statement. The caller closes it.
    public static CamtDetails of(Statement statement, Source source) throws IOException {
        var details = new CamtDetails(statement);
        try {
            details.gatherTexts(statement, source);
            details.gatherAccounts(statement, source);
            return details;
        } catch (IOException | RuntimeException e) {
            details.close();
            throw e;
        }
    }

    private void gatherTexts(Statement statement, Source source) throws IOException {
        try (FileChannel scratch = statement.newTemporaryFile()) {
            var texts = new TextsByTime(source::textOf, scratch, entries, TextsByTime.ENTRIES_AT_ONCE);
            statement.accept(texts);
            texts.flush();
        }
        entries.rewind();
    }

    private void gatherAccounts(Statement statement, Source source) throws IOException {
        MessageDigest ofAll = Sha256.newDigest();
        MessageDigest ofAccount = Sha256.newDigest();
        var buffer = new Writer();
        statement.accept(new Statement.Visitor() {
            @Override
            public void begin(AccountId account, long opening, long closing) {
                addBic(account);
            }

            @Override
            public void entry(FeedEntry entry) throws IOException {
                addBic(entry.counterparty());
                ofAccount.update(entries.next());
            }

            @Override
            public void end(AccountId account, long closing) throws IOException {
                String iban = source.ibanOf(account);
                buffer.clear().text(iban).addTo(ofAccount);
                byte[] whole = new OfAccount(iban, Sha256.finish(ofAccount).a()).encoded();
                ofAll.update(whole);
                accounts.add(whole);
            }

            private void addBic(AccountId at) {
                buffer.clear()
                        .text(bics.computeIfAbsent(at.bank(), source::bicOf))
                        .addTo(ofAccount);
            }
        });
        digest = Sha256.finish(ofAll).a();
        accounts.rewind();
        entries.rewind();
    }

    long digest() {
        return digest;
    }

    String bicOf(int bank) {
        return bics.getOrDefault(bank, "");
    }

    OfAccount nextAccount() throws IOException {
        return accounts.next(OfAccount::read);
    }

    EntryText nextText() throws IOException {
        return entries.next(EntryText::read);
    }

    @Override
    public void close() throws IOException {
        try (accounts) {
            entries.close();
        }
    }
}
