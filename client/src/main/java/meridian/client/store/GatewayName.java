package meridian.client.store;

import java.nio.file.Path;
import meridian.protocol.crypto.Sha256;

/// How a gateway tells its own backups from its twin's. Each backup has the *place* of its maker.
///
/// @param place from the gateway's name, which no takeover or move changes
/// @param former the place that the preview of 6.0.0 gave it, from its folder's path and its role
/// @param formerInOtherRole the same before a takeover, which is also that of a twin with the same path
public record GatewayName(long place, long former, long formerInOtherRole) {
    /// Who has made a backup.
    public enum Maker {
        /// A gateway of this name.
        SELF,
        /// One of the preview of 6.0.0 with this folder's path and this role.
        FORMER_SELF,
        /// It may have been this one. A list that nobody vouches for says nothing of its maker.
        UNKNOWN,
        TWIN;

        public boolean isSelf() {
            return this == SELF || this == FORMER_SELF;
        }
    }

    /// From its settings.
    ///
    /// @param name empty for a gateway that is embedded without one, and is then known by its folder and role
    public static GatewayName of(String name, Path data, boolean isSpare) {
        long former = formerPlaceOf(data, isSpare);
        long named = Sha256.of("backup-place/2", out -> out.text(name)).a();
        return new GatewayName(name.isEmpty() ? former : named, former, formerPlaceOf(data, !isSpare));
    }

    Maker makerOf(long stored) {
        if (stored == place) return Maker.SELF;
        if (stored == former) return Maker.FORMER_SELF;
        return stored == formerInOtherRole ? Maker.UNKNOWN : Maker.TWIN;
    }

    private static long formerPlaceOf(Path data, boolean isSpare) {
        String folder = data.toAbsolutePath().normalize().toString();
        return Sha256.of("backup-place/1", out -> out.text(folder).bool(isSpare))
                .a();
    }
}
