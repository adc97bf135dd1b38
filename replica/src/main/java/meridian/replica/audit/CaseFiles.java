package meridian.replica.audit;

import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.evidence.Charge;
import meridian.protocol.evidence.LedgerFork;
import meridian.protocol.vote.Signed;
import meridian.protocol.vote.Vote;
import meridian.protocol.wire.Bytes;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import meridian.protocol.witness.Host;
import meridian.replica.port.Disk;

/// Proofs, forks, alarms and pages of votes on disk, one small checksummed file each, so that damage to one costs only
/// that one. Other nodes send their proofs again whenever this one connects.
public final class CaseFiles {
    private static final System.Logger LOG = System.getLogger(CaseFiles.class.getName());
    private static final String FOLDER = "evidence";
    private static final String PROOF = ".proof";
    private static final String FORK = ".fork";
    private static final String VOTES = ".votes";
    private static final String ALARM = ".alarm";
    private static final String SETTLED = ".settled";
    private static final String PARTIAL = "partial";
    private static final int VERSION = 1;
    private static final int MAX_BYTES = 4 << 20;

    private final Disk folder;

    public CaseFiles(Disk data) {
        folder = data.folder(FOLDER);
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
        store(charge.proof().epoch() + "-" + charge.proof().seat() + PROOF, charge);
    }

    void store(LedgerFork fork) {
        store(fork.epoch() + FORK, fork);
    }

    void store(Host.Page page, List<Signed<Vote>> votes) {
        store(nameOf(page), out -> out.list(votes));
    }

    List<Signed<Vote>> votesOn(Host.Page page) {
        if (!folder.list().contains(nameOf(page))) return List.of();
        return load(nameOf(page), in -> in.list(MAX_BYTES, each -> Signed.read(each, Vote::read)))
                .orElse(List.of());
    }

    private static String nameOf(Host.Page page) {
        return page.epoch() + "-" + page.number() + VOTES;
    }

    void store(Alarm alarm) {
        store(alarm.height() + ALARM, alarm);
    }

    /// The file is kept for the record, under a name that is not loaded.
    void retire(Alarm alarm) {
        folder.rename(alarm.height() + ALARM, alarm.height() + SETTLED);
        folder.sync();
    }

    /// An alarm may come from another thread than the rest.
    private synchronized void store(String name, Writable content) {
        var bytes = new Bytes(content.encoded());
        try (Disk.File file = folder.open(PARTIAL)) {
            file.truncate(0);
            file.write(
                    0, new Writer().u8(VERSION).put(bytes).put(checksum(bytes)).view());
            file.sync();
        }
        folder.rename(PARTIAL, name);
        folder.sync();
    }

    private <T> List<T> loadAll(String suffix, Function<Reader, T> read) {
        return folder.list().stream()
                .filter(name -> name.endsWith(suffix))
                .flatMap(name -> load(name, read).stream())
                .toList();
    }

    private <T> Optional<T> load(String name, Function<Reader, T> read) {
        try {
            return Optional.of(Reader.decode(load(name).array(), read));
        } catch (MalformedException e) {
            LOG.log(Level.WARNING, "passing over the damaged file " + FOLDER + "/" + name + ": " + e.getMessage());
            return Optional.empty();
        }
    }

    private Bytes load(String name) {
        try (Disk.File file = folder.open(name)) {
            var buffer = ByteBuffer.allocate((int) Math.min(file.size(), MAX_BYTES));
            file.read(0, buffer);
            var in = new Reader(buffer.flip());
            MalformedException.require(in.u8() == VERSION, "its version is unknown");
            var bytes = new Bytes(in.bytes(MAX_BYTES));
            MalformedException.require(in.whole(Hash::read).equals(checksum(bytes)), "its checksum is wrong");
            return bytes;
        }
    }

    private static Hash checksum(Bytes bytes) {
        return Sha256.of("case-file/1", bytes);
    }
}
