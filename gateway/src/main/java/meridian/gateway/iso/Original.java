package meridian.gateway.iso;

import static java.time.temporal.ChronoUnit.DAYS;

import java.time.LocalDate;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import meridian.gateway.iso.Message.References;
import meridian.gateway.json.Vocabulary;
import meridian.protocol.operation.Reference;
import meridian.protocol.roster.Roster;
import org.jspecify.annotations.Nullable;

/// An earlier transaction, as a return or a request for its status quotes it. Text that it leaves out is empty.
///
/// @param type such as `pacs.008.001.08`
/// @param date its settlement date, or else when it was made
/// @param stamp the time whose day that is, which another zone can change; or empty
/// @param place its `OrgnlClrSysRef`
public record Original(
        String messageId,
        String type,
        References references,
        Agent debtorAgent,
        String date,
        String stamp,
        String place,
        Particulars particulars) {
    private static final Pattern PLACE = Pattern.compile("([1-9][0-9]{0,17})/([0-9]{1,9})");

    private static final Pattern COMPACT_ID = Pattern.compile("[0-9a-f]{32}");

    /// In the ledger's order.
    public record Place(long height, int index) {}

    /// @param group what the message says of the original's message, if the transaction says nothing
    /// @param debtorAgent unless it quotes one
    static Original in(Element transaction, List<Element> group, Agent debtorAgent) {
        List<Element> own = transaction.at("OrgnlGrpInf");
        Element header = !own.isEmpty() ? own.getFirst() : group.size() == 1 ? group.getFirst() : transaction;
        String date = Stream.of(
                        transaction.text("OrgnlIntrBkSttlmDt"),
                        transaction.text("OrgnlTxRef", "IntrBkSttlmDt"),
                        header.text("OrgnlCreDtTm"),
                        transaction.text("AccptncDtTm"))
                .filter(text -> !text.isEmpty())
                .findFirst()
                .orElse("");
        return new Original(
                header.id("OrgnlMsgId"),
                header.id("OrgnlMsgNmId"),
                referencesIn(transaction),
                RouteTerms.agentAt(transaction, "OrgnlTxRef", "DbtrAgt")
                        .or(() -> RouteTerms.agentAt(transaction, "RtrChain", "CdtrAgt"))
                        .orElse(debtorAgent),
                MessageReader.dayOf(date),
                date.contains("T") ? date : "",
                transaction.id("OrgnlClrSysRef"),
                Particulars.in(transaction));
    }

    static References referencesIn(Element transaction) {
        return new References(
                transaction.id("OrgnlInstrId"),
                transaction.id("OrgnlEndToEndId"),
                transaction.id("OrgnlTxId"),
                Objects.toString(uetrIn(transaction), ""));
    }

    static @Nullable UUID uetrIn(Element transaction) {
        String text = transaction.text("OrgnlUETR");
        if (text.isEmpty()) return null;
        if (!Vocabulary.isId(text)) throw Pacs008.malformed(null, "OrgnlUETR is not a UUID");
        return UUID.fromString(text);
    }

    /// Those that it has if it is quoted whole: the present one, and that of the releases up to 3.0.0.
    ///
    /// @throws Invalid if it has neither one nor a place
    public List<UUID> ids(Roster founders) {
        UUID id = id();
        if (id != null) return List.of(id);
        List<UUID> derived = derivedIds(founders);
        if (!derived.isEmpty() || placeInLedger().isPresent()) return derived;

        throw Pacs008.malformed(
                null,
                "a TxInf names no payment; give OrgnlUETR, or OrgnlTxId with the payment's settlement date and"
                        + " OrgnlTxRef/DbtrAgt, or its ClrSysRef as OrgnlClrSysRef");
    }

    /// The one that it gives outright, or null. The schema takes only version 4 as a UETR, so any id can also be
    /// an `OrgnlClrSysRef` without its dashes. Beside another name, that is [#idBeside].
    public @Nullable UUID id() {
        if (!references.uetr().isEmpty()) return UUID.fromString(references.uetr());
        return COMPACT_ID.matcher(place).matches()
                        && !hasTxId()
                        && Identity.nameIn(messageId).isEmpty()
                ? Pacs002.idIn(place)
                : null;
    }

    /// An `OrgnlClrSysRef` that is spelled as an id and stands beside another name, or null. It may be its sender's
    /// own, so it gives a return no id.
    public @Nullable UUID idBeside() {
        if (!COMPACT_ID.matcher(place).matches()) return null;
        UUID given = Pacs002.idIn(place);
        return given.equals(id()) ? null : given;
    }

    /// Those that it would have with no UETR. Empty unless all that makes them is quoted.
    public List<UUID> derivedIds(Roster founders) {
        Identity identity = withoutUetr();
        boolean isWhole = identity.isNamed() ? !date.isEmpty() && !debtorAgent.isEmpty() : isNamedByMessage();
        return isWhole
                ? Stream.of(identity.id(founders), identity.formerId())
                        .distinct()
                        .toList()
                : List.of();
    }

    /// Beside a place, a placeholder names nothing.
    private boolean isNamedByMessage() {
        return !(placeInLedger().isPresent() ? Identity.nameIn(messageId) : messageId).isEmpty();
    }

    private Identity withoutUetr() {
        return new Identity(
                null, MessageReader.identifiers(messageId, references), 1, debtorAgent, debtorAgent, date, "", false);
    }

    /// Whether each identifier that it gives beside a UETR has gone into this id, or into the name in this seal.
    boolean hasOnlyIdentifiersOf(UUID id, Reference seal, Roster founders) {
        Identity identity = withoutUetr();
        if (id.equals(identity.formerId()) || id.equals(identity.tidyId())) return true;
        if (!Stream.of(messageId, references.instruction(), references.endToEnd())
                .allMatch(name -> Identity.nameIn(name).isEmpty())) return false;
        UUID byTxId = identity.id(founders);
        return !hasTxId()
                || id.equals(byTxId)
                || Seal.shortNameIn(seal).equals(OptionalLong.of(Seal.shortName(byTxId)));
    }

    /// Any other `OrgnlClrSysRef` is its sender's own.
    public Optional<Place> placeInLedger() {
        Matcher parts = PLACE.matcher(place);
        return parts.matches()
                ? Optional.of(new Place(Long.parseLong(parts.group(1)), Integer.parseInt(parts.group(2))))
                : Optional.empty();
    }

    /// Several transactions may have one `TxId`, with a UETR or with none.
    public boolean hasTxId() {
        return !Identity.nameIn(references.transaction()).isEmpty();
    }

    /// The same on the days that its stamp has in other zones. Empty unless only that stamp and a `TxId` name it.
    public List<Original> inOtherZones() {
        LocalDate day = Identity.parsed(date);
        if (stamp.isEmpty()
                || !hasTxId()
                || id() != null
                || placeInLedger().isPresent()
                || !day.toString().equals(date)) return List.of();
        return Stream.of(-1, 1, -2, 2)
                .map(day::plusDays)
                .filter(other -> Math.abs(DAYS.between(day, other)) == 1
                        || Stamp.of(stamp, null).mayBeOn(other))
                .map(other -> new Original(
                        messageId, type, references, debtorAgent, other.toString(), "", place, particulars))
                .toList();
    }

    /// The same with nothing but this id, if one is given, and this place for names.
    Original under(@Nullable UUID id, String otherPlace) {
        return new Original(
                "",
                type,
                new References("", "", "", Objects.toString(id, "")),
                debtorAgent,
                "",
                "",
                id != null && COMPACT_ID.matcher(otherPlace).matches() ? "" : otherPlace,
                particulars);
    }

    /// The id of its return with this `RtrId`. With none, the return's `MsgId` stands in, as it does for a `TxId`.
    UUID idOfReturn(String returnId, String returnMessageId, Roster founders) {
        String original = ids(founders).stream().findFirst().map(UUID::toString).orElse(place);
        return idOfReturn(original, returnId, returnMessageId);
    }

    static UUID idOfReturn(String original, String returnId, String returnMessageId) {
        String name = Identity.nameIn(returnId);
        return Ids.ofReturn(original, name, name.isEmpty() ? Content.normalised(returnMessageId) : "");
    }
}
