package meridian.gateway.iso;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.SealNames;
import org.jspecify.annotations.Nullable;

/// The names that a transaction takes when it is paid or rejected, by which its copies find it: see [Kinship]. They
/// cost several hashes, so a payment works them out once and carries them.
public final class NamesLeft {
    private final Instruction sent;
    private final long[] all;
    private final boolean isAliasFirst;
    private final @Nullable Operation claim;

    NamesLeft(Instruction sent, List<Long> all, boolean isAliasFirst, @Nullable Operation claim) {
        this.sent = sent;
        this.all = new long[all.size()];
        Arrays.setAll(this.all, all::get);
        this.isAliasFirst = isAliasFirst;
        this.claim = claim;
    }

    /// What its transfer's seal is to carry.
    Seal.Names paid() {
        var carried = new ArrayList<Long>(all.length);
        for (int i = 0; i < Math.min(all.length, SealNames.MOST); i++) carried.add(all[i]);
        return new Seal.Names(carried, isAliasFirst);
    }

    /// What its rejection's seal is to carry. There is at least one, by which a reader knows that they are all there.
    List<Long> ended() {
        return (all.length == 0 ? List.of(Seal.shortName(sent.identity().tidyId())) : paid().all())
                .stream()
                        .map(name -> SealNames.ended(idOf(name)).getLeastSignificantBits())
                        .toList();
    }

    /// The ids that paying it uses, beside its own.
    public List<UUID> ids() {
        var ids = new ArrayList<UUID>(all.length + 1);
        for (long name : all) ids.add(idOf(name));
        if (claim != null) ids.add(claim.id());
        return ids;
    }

    /// What goes to the ledger once for its whole crowd, or null: see [Crowds].
    public @Nullable Operation claim() {
        return claim;
    }

    private UUID idOf(long name) {
        return SealNames.idOf(name, sent.amount());
    }
}
