package meridian.gateway.followup;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import meridian.client.UnavailableException;
import meridian.gateway.iso.Gist;
import meridian.gateway.iso.IdentifierCheck;
import meridian.gateway.iso.Ids;
import meridian.gateway.iso.Obstacle;
import meridian.gateway.iso.Original;
import meridian.gateway.iso.Seal;
import meridian.gateway.store.CreditIndex;
import meridian.gateway.store.CreditsFound;
import meridian.gateway.store.Fate;
import meridian.gateway.store.FeedRecall.Recalled;
import meridian.gateway.store.GistKey;
import meridian.protocol.agent.AgentView;
import meridian.protocol.agent.CutOver;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.operation.Operation;
import meridian.protocol.operation.Reference;
import org.jspecify.annotations.Nullable;

/// Finds the payments that a bank's messages quote, by the ledger alone, so each of its gateways finds the same. The
/// ledger knows a payment by its id, by its place, and by the short name of its `TxId`. Each of these that is quoted
/// is looked up, and none wins over another. Its methods are rules of a [FactSheet].
///
/// @param view of the ledger's switches
record Originals(FactSheet sheet, int bank, Genesis genesis, AgentView view) {
    /// Gives the legs under some ids.
    interface Source {
        /// If the first id is that of a `TxId`, it also means the payments with its short name.
        List<Leg> under(List<UUID> ids, boolean isTxId);
    }

    /// What is left of a credit's message.
    ///
    /// @param offer null unless this gateway had it
    record Kept(
            Reference seal, boolean wasOffered, @Nullable Gist offer) {}

    /// The credits to this bank that it may mean, at the newest height.
    List<Leg> creditsOf(Original quoted) {
        Source credited = (ids, isTxId) -> inFeed(quoted, ids, isTxId).stream()
                .filter(leg -> leg.isPaid() && leg.payee() == bank)
                .toList();
        List<Leg> found = legsOf(quoted, credited);
        if (!found.isEmpty() || quoted.id() == null) return found;
        // Its UETR finds nothing, but its place may.
        return quoted.placeInLedger().stream()
                .flatMap(place -> at(place, credited).stream())
                .map(leg -> leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS))
                .toList();
    }

    /// Those that it would mean with its stamp in another zone. They are in doubt: each may have been returned by this
    /// very text, or be another day's payment.
    List<Leg> creditsInOtherZones(Original quoted) {
        return sheet.each(quoted.inOtherZones(), this::creditsOf).stream()
                .flatMap(List::stream)
                .map(leg -> leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS))
                .toList();
    }

    List<Leg> legsOf(Original quoted, Source source) {
        UUID id = quoted.id();
        List<UUID> derived = quoted.derivedIds(genesis.roster());
        List<List<Leg>> both = sheet.both(
                () -> id != null
                        ? source.under(List.of(id), false)
                        : quoted.placeInLedger().map(place -> at(place, source)).orElse(List.of()),
                () -> derived.isEmpty() ? List.of() : source.under(derived, quoted.hasTxId()));
        List<Leg> direct = both.getFirst();
        List<Leg> byText = both.getLast();
        // A UETR that finds nothing may be of a payment whose copy has paid without it.
        Stream<Leg> further = byText.stream().filter(leg -> id == null || (direct.isEmpty() && leg.isPaid()));
        UUID beside = idOfTheLedgerBeside(quoted, source);
        List<Leg> byIdBeside = beside == null ? List.of() : source.under(List.of(beside), false);
        return checked(
                Leg.distinct(Stream.of(direct.stream(), further, byIdBeside.stream())
                        .flatMap(legs -> legs)
                        .map(leg -> beside == null || leg.id().equals(beside)
                                ? weighed(leg, quoted, derived.isEmpty() ? null : byText)
                                : leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS))),
                quoted);
    }

    /// Null if it has no [Original#idBeside], or that is its sender's own: an id of no kind that the ledger makes,
    /// under
    /// which this bank knows nothing.
    private @Nullable UUID idOfTheLedgerBeside(Original quoted, Source source) {
        UUID id = quoted.idBeside();
        if (id == null || Ids.mayBeDerived(id)) return id;
        List<UUID> ids = List.of(id);
        return inFeed(quoted, ids, false).isEmpty() && source.under(ids, false).isEmpty() ? null : id;
    }

    /// @param byText null if the quote has too little to look for
    private Leg weighed(Leg leg, Original quoted, @Nullable List<Leg> byText) {
        if (!quoted.placeInLedger().stream().allMatch(leg.place()::equals)
                || (quoted.id() != null && !leg.id().equals(quoted.id())))
            return leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS);
        if (byText == null) return leg;
        List<Leg> others = byText.stream()
                .filter(other -> other.isPaid() && other.payer() == leg.payer() && !other.is(leg))
                .toList();
        if (!leg.isPaid()) {
            boolean isSingledOut = quoted.id() != null || quoted.placeInLedger().isPresent();
            return isSingledOut && others.stream().anyMatch(leg::mayBeCopiedBy)
                    ? leg.inDoubt(Obstacle.POSSIBLE_DUPLICATE)
                    : leg;
        }
        if (byText.stream().anyMatch(leg::is)) return leg;
        // A sender's own ClrSysRef may look like a place, so a TxId beside one must find it, if any TxId can.
        CutOver cutOver = view.cutOver();
        CutOver fourth = view.fourth();
        // A short seal can be compared in no other way.
        boolean isShort = leg.isSealed() && (fourth == null || leg.place().height() <= fourth.height());
        boolean isMissed =
                (quoted.id() == null || (isShort && quoted.particulars().hasDateAndAgent()))
                        && quoted.hasTxId()
                        && cutOver != null
                        && leg.place().height() > cutOver.height();
        return isMissed || !others.isEmpty() ? leg.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS) : leg;
    }

    /// By each payment's [IdentifierCheck]. Several of one payer stay as they are, so that no bank can make this
    /// costly.
    private List<Leg> checked(List<Leg> legs, Original quoted) {
        if (!IdentifierCheck.appliesTo(quoted)) return legs;
        Map<Integer, List<Leg>> byPayer = legs.stream()
                .filter(leg -> leg.isPaid() && leg.isSealed() && leg.doubt() == null)
                .collect(Collectors.groupingBy(Leg::payer));
        return sheet.each(legs, leg -> List.of(leg).equals(byPayer.get(leg.payer())) ? checked(leg, quoted) : leg);
    }

    private Leg checked(Leg paid, Original quoted) {
        boolean isAnother = sheet.get(new Wanted.OperationAt(paid.place())) instanceof Operation.Transfer transfer
                && (!IdentifierCheck.allows(quoted, transfer.id(), transfer.reference())
                        || hasAnotherTxId(paid, transfer.reference(), quoted));
        return isAnother ? paid.inDoubt(Obstacle.CONFLICTING_IDENTIFIERS) : paid;
    }

    /// For a short seal that was under way at the switch, which its height does not show.
    private boolean hasAnotherTxId(Leg paid, Reference seal, Original quoted) {
        CutOver fourth = view.fourth();
        if (fourth == null || fourth.isNone() || paid.place().height() <= fourth.height()) return false;
        if (seal.isLongSeal() || Seal.keyIdOf(seal).isEmpty()) return false;
        return quoted.hasTxId()
                && quoted.particulars().hasDateAndAgent()
                && quoted.derivedIds(genesis.roster()).stream()
                        .noneMatch(id -> id.equals(paid.id())
                                || Seal.shortNameIn(seal).equals(OptionalLong.of(Seal.shortName(id))));
    }

    Kept recordOf(Leg credit) {
        List<Fate> stored = atNewest(List.of(credit.id()), List.of()).fatesOf(credit.id());
        Fate fate = Stream.concat(forgottenAt(credit.place()).map(Recalled::credit).stream(), stored.stream())
                .filter(each -> each.isCredit() && each.payer() == credit.payer())
                .findFirst()
                .orElseThrow(() -> new UnavailableException("the gateway is behind the bank's feed"));
        CreditsFound kept =
                sheet.get(new Wanted.InStore(0, List.of(), List.of(), List.of(), List.of(GistKey.of(fate))));
        return new Kept(
                fate.seal(),
                fate.isSealed() && Seal.isAccepted(fate.seal()),
                kept.gists().get(GistKey.of(fate)));
    }

    /// What the bank has been paid or offered under these ids, and what has their short name in either direction. Of
    /// what the store has forgotten, it gives only the entry at the place that is quoted.
    List<Leg> inFeed(Original quoted, List<UUID> ids, boolean isTxId) {
        List<Long> names = isTxId ? List.of(Seal.shortName(ids.getFirst())) : List.of();
        CreditsFound found = atNewest(ids, names);
        Optional<Recalled> old = quoted.placeInLedger().flatMap(this::forgottenAt);
        Stream<Fate> byPlace = Stream.concat(
                old.filter(entry -> ids.contains(entry.id())).map(Recalled::credit).stream(),
                old.filter(entry -> entry.name().stream().anyMatch(names::contains)).map(Recalled::named).stream());
        Stream<Fate> byId = ids.stream().flatMap(id -> found.fatesOf(id).stream());
        return Stream.concat(
                        Stream.concat(byPlace, byId).map(fate -> Leg.of(fate, bank)),
                        names.stream().flatMap(name -> aliased(found.fatesNamed(name))))
                .toList();
    }

    private Optional<Recalled> forgottenAt(Original.Place place) {
        return sheet.floor().hides(place.height()) ? sheet.get(new Wanted.EntryAt(place)) : Optional.empty();
    }

    /// Whether it gives no place, and a date by which the store may have forgotten its payment. Whatever the store has
    /// under its names may then be a copy. Ask only once its legs are found.
    boolean isBeyondHorizon(Original quoted) {
        return quoted.placeInLedger().isEmpty() && sheet.floor().mayHideDay(quoted.date());
    }

    /// Whether no forgotten payment can be the one that it means. Likewise.
    boolean isSureToBeFound(Original quoted) {
        boolean hasOnlyAPlace =
                quoted.id() == null && quoted.derivedIds(genesis.roster()).isEmpty();
        return hasOnlyAPlace || sheet.floor().covers(quoted.date());
    }

    /// The same by one id, as far as the store has read at this moment.
    List<Leg> inFeedSoFar(UUID id) {
        return sheet.get(new Wanted.InStore(0, List.of(id), List.of(), List.of(), List.of())).fatesOf(id).stream()
                .map(fate -> Leg.of(fate, bank))
                .toList();
    }

    /// For those of these keys that a payment of an earlier release has, the id of the last.
    Map<UUID, UUID> earlierPayments(List<UUID> keys) {
        List<Long> names = keys.stream().map(Seal::shortName).toList();
        Map<Long, UUID> last = sheet.get(new Wanted.InStore(newest(), List.of(), List.of(), names, List.of()))
                .lastOwn();
        var found = new HashMap<UUID, UUID>();
        for (UUID key : keys) {
            UUID paid = last.get(Seal.shortName(key));
            if (paid != null) found.put(key, paid);
        }
        return found;
    }

    private CreditsFound atNewest(List<UUID> ids, List<Long> names) {
        return sheet.get(new Wanted.InStore(newest(), ids, names, List.of(), List.of()));
    }

    private Stream<Leg> aliased(List<Fate> fates) {
        Map<Integer, Long> counts = fates.stream().collect(Collectors.groupingBy(Fate::payer, Collectors.counting()));
        return fates.stream()
                .map(fate -> Leg.of(fate, bank))
                .map(leg -> counts.getOrDefault(leg.payer(), 0L) < CreditIndex.MOST_OF_A_NAME
                        ? leg
                        : leg.inDoubt(Obstacle.AMBIGUOUS_ORIGINAL));
    }

    /// A place counts only if it is in this bank's feed.
    private List<Leg> at(Original.Place place, Source source) {
        if (place.height() > newest()) return List.of();
        return sheet.get(new Wanted.EntryAt(place)).stream()
                .flatMap(entry -> source.under(List.of(entry.id()), false).stream())
                .filter(leg -> leg.place().equals(place))
                .toList();
    }

    private long newest() {
        return sheet.get(new Wanted.NewestHeight());
    }
}
