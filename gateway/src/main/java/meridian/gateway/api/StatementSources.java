package meridian.gateway.api;

import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import meridian.client.day.Statement;
import meridian.gateway.iso.CamtDetails;
import meridian.gateway.iso.Directory;
import meridian.gateway.iso.EntryText;
import meridian.gateway.iso.EntryTextReader;
import meridian.gateway.iso.Seal;
import meridian.gateway.record.RecordFact;
import meridian.gateway.record.RecordedPayment;
import meridian.gateway.record.TextFields;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.operation.AccountId;
import meridian.protocol.proof.FeedEntry;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// Gives one report its IBANs and BICs from the directory, and its texts from the record of payments. It blocks.
final class StatementSources implements CamtDetails.Source {
    /// Both banks' records get a return's message just after it is paid, and a reader of camt.054 sees each entry once.
    private static final Duration LATE_TEXTS = Duration.ofSeconds(2);
    private static final Duration PAUSE = Duration.ofMillis(50);

    private final Tenant tenant;
    private final Statement statement;
    private final Duration patience;
    private final Roster roster;
    private final Directory directory;
    private final boolean keepsRecord;
    private @Nullable Function<FeedEntry, @Nullable RecordedPayment> rows;
    private long pausesLeft = LATE_TEXTS.dividedBy(PAUSE);

    StatementSources(Tenant tenant, Statement statement, Duration patience) {
        this.tenant = tenant;
        this.statement = statement;
        this.patience = patience;
        roster = tenant.gateway().roster();
        directory = tenant.directory()
                .under(roster)
                .withRegister(
                        tenant.gateway().agents().register(),
                        AgentRegister.dayOf(statement.readAt().toEpochMilli()));
        keepsRecord = tenant.keepsRecord();
    }

    @Override
    public String ibanOf(AccountId own) throws IOException {
        return tenant.directory().ibanOf(own, roster, statement::newTemporaryFile);
    }

    @Override
    public String bicOf(int bank) {
        return directory.bicOf(bank);
    }

    @Override
    public EntryText textOf(FeedEntry entry) {
        RecordedPayment row = mayHaveText(entry) ? rowOf(entry) : null;
        RecordFact.Text text = row == null ? null : row.text();
        if (text == null) return EntryText.NONE;
        TextFields fields = text.fields();
        var kept = new EntryTextReader.Kept(
                fields.type(),
                fields.messageId(),
                fields.references(),
                fields.debtorAccount(),
                fields.creditorAccount(),
                fields.returnId(),
                fields.originalId(),
                text.xml());
        return EntryTextReader.read(kept, entry, directory);
    }

    /// A statement must not begin a record for a bank that uses no messages. An accepted seal shows that it uses them,
    /// if only at its other gateway.
    private boolean mayHaveText(FeedEntry entry) {
        if (entry.event() != FeedEntry.Event.TRANSFER) return false;
        return keepsRecord ? Seal.keyIdOf(entry.reference()).isPresent() : Seal.isAccepted(entry.reference());
    }

    private @Nullable RecordedPayment rowOf(FeedEntry entry) {
        if (rows == null)
            rows = tenant.record()
                    .rowsThrough(statement.day().lastHeight(), patience)
                    .join();
        boolean isWorthAWait = Seal.isAccepted(entry.reference())
                && statement.readAt().toEpochMilli() - entry.timeMs() < LATE_TEXTS.toMillis();
        while (true) {
            RecordedPayment row = rows.apply(entry);
            if (row == null || row.text() != null || !isWorthAWait || pausesLeft-- <= 0) return row;
            LockSupport.parkNanos(PAUSE.toNanos());
        }
    }
}
