package meridian.replica.audit;

import java.util.List;
import java.util.function.Function;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Reader;
import meridian.protocol.witness.Host;
import meridian.replica.port.Disk;
import meridian.replica.storage.CheckedFiles;

/// Proofs, forks, alarms and pages of votes on disk, one small checksummed file each, so that damage to one costs only
/// that one. Other nodes send their proofs again whenever this one connects.
public final class CaseFiles {
    private static final String FOLDER = "evidence";
    private static final String PROOF = ".proof";
    private static final String FORK = ".fork";
    private static final String VOTES = ".votes";
    private static final String ALARM = ".alarm";
    private static final String SETTLED = ".settled";

    private final CheckedFiles files;

    public CaseFiles(Disk data) {
        files = new CheckedFiles(data, FOLDER);
    }

    public List<Charge> charges() {
        return loadAll(PROOF, Charge::read);
    }

    public List<LedgerFork> forks() {
        return loadAll(FORK, LedgerFork::read);
    }

    List<Alarm> alarms() {
        return loadAll(ALARM, Alarm::read);
    }

    void store(Charge charge) {
        files.store(charge.proof().epoch() + "-" + charge.proof().seat() + PROOF, charge);
    }

    void store(LedgerFork fork) {
        files.store(fork.epoch() + FORK, fork);
    }

    void store(Host.Page page, List<Signed<Vote>> votes) {
        files.store(nameOf(page), out -> out.list(votes));
    }

    List<Signed<Vote>> votesOn(Host.Page page) {
        return files.load(nameOf(page), in -> in.list(CheckedFiles.MAX_BYTES, each -> Signed.read(each, Vote::read)))
                .orElse(List.of());
    }

    private static String nameOf(Host.Page page) {
        return page.epoch() + "-" + page.number() + VOTES;
    }

    void store(Alarm alarm) {
        files.store(alarm.height() + ALARM, alarm);
    }

    /// The file is kept for the record, under a name that is not loaded.
    void retire(Alarm alarm) {
        files.folder().rename(alarm.height() + ALARM, alarm.height() + SETTLED);
        files.folder().sync();
    }

    private <T> List<T> loadAll(String suffix, Function<Reader, T> read) {
        return files.folder().list().stream()
                .filter(name -> name.endsWith(suffix))
                .flatMap(name -> files.load(name, read).stream())
                .toList();
    }
}
