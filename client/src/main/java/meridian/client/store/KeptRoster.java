package meridian.client.store;

import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.protocol.wire.Reader;
import meridian.protocol.wire.Writer;
import meridian.transport.process.DurableFiles;

/// The last proven roster. It only says where to connect, so losing it costs nothing while any founding node remains.
record KeptRoster(Path file) {
    private static final System.Logger LOG = System.getLogger(KeptRoster.class.getName());

    static KeptRoster in(Path folder) {
        return new KeptRoster(folder.resolve("roster"));
    }

    Roster read(Genesis genesis) {
        if (!Files.exists(file)) return genesis.roster();
        try {
            return Reader.decode(Files.readAllBytes(file), in -> {
                Hash stored = Hash.read(in);
                Roster roster = Roster.read(in);
                MalformedException.require(stored.equals(checksum(genesis.hash(), roster)), "wrong checksum");
                return roster;
            });
        } catch (IOException | MalformedException e) {
            LOG.log(Level.WARNING, "starting from the founding roster, since " + file + " is unreadable: " + e);
            return genesis.roster();
        }
    }

    void write(Hash ledger, Roster roster) {
        try {
            byte[] content =
                    new Writer().put(checksum(ledger, roster)).put(roster).toBytes();
            if (!Files.exists(file) || !Arrays.equals(content, Files.readAllBytes(file)))
                DurableFiles.replace(file, content);
        } catch (IOException e) {
            LOG.log(Level.WARNING, "cannot keep the roster in " + file + ": " + e);
        }
    }

    /// Leaves one that is there, which a gateway has proven for itself.
    void copyTo(KeptRoster other) throws IOException {
        if (Files.exists(file) && !Files.exists(other.file)) DurableFiles.replace(other.file, Files.readAllBytes(file));
    }

    private static Hash checksum(Hash ledger, Roster roster) {
        return Sha256.of("gateway-roster/1", out -> out.put(ledger).put(roster));
    }
}
