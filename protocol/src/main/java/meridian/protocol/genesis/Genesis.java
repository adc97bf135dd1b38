package meridian.protocol.genesis;

import static java.util.Objects.requireNonNull;
import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import meridian.protocol.committee.Committee;
import meridian.protocol.committee.Member;
import meridian.protocol.crypto.Hash;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Bank;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Node;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.protocol.roster.SeatOrder;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;

/// The one file from which everything about a ledger can be checked. Its hash names the ledger and is part of every
/// signature. The hash covers the values and not the JSON's layout.
public final class Genesis implements Writable {
    public static final long FIRST_EPOCH = 1;
    public static final int MAX_DECIMALS = 8;
    /// The version of the rules on which a new ledger is founded.
    public static final int LATEST_RULES = FifthRules.VERSION;

    private static final String FORMAT = "meridian-genesis/";

    /// Format 1 names no version of the rules, and so founds a ledger on the first. Format 3 differs from format 2 only
    /// in its number and its hash.
    private static final int LATEST_FORMAT = 3;

    private static final Pattern CURRENCY = Pattern.compile("[A-Z]{3}");

    private final int format;
    private final int rulesVersion;
    private final String currency;
    private final int decimals;
    private final OpeningState opening;
    private final List<BankDescription> founders;
    private final Roster roster;
    private final Hash hash;

    /// Banks take their indexes, and core nodes their seats, in the order of the banks' names. So everyone who
    /// holds the same descriptions builds the same genesis, in whatever order they came. It has the oldest format
    /// that fits its rules. From version 3 of the rules the seats then [cross sites][SeatOrder].
    public Genesis(
            int rulesVersion,
            String currency,
            int decimals,
            OpeningState opening,
            Parameters parameters,
            List<BankDescription> founders) {
        this(rulesVersion == 1 ? 1 : 2, rulesVersion, currency, decimals, opening, parameters, founders);
    }

    private Genesis(
            int format,
            int rulesVersion,
            String currency,
            int decimals,
            OpeningState opening,
            Parameters parameters,
            List<BankDescription> founders) {
        require(CURRENCY.matcher(currency).matches(), "a currency is three capitals, such as EUR");
        require(decimals >= 0 && decimals <= MAX_DECIMALS, "a currency has 0 to " + MAX_DECIMALS + " decimals");
        this.format = format;
        this.rulesVersion = rulesVersion;
        this.currency = currency;
        this.decimals = decimals;
        this.opening = opening;
        this.founders = inIndexOrder(founders);
        Roster listed = foundingRoster(this.founders, parameters);
        this.roster = NewForms.holdUnder(rulesVersion) ? new SeatOrder(listed).acrossSites() : listed;
        this.hash = Sha256.of("genesis/" + format, this);
    }

    /// Builds the genesis in a ceremony, checking every signature and key.
    public static Genesis found(
            String currency,
            int decimals,
            OpeningState opening,
            Parameters parameters,
            List<SignedDescription> banks,
            SignatureScheme scheme) {
        return found(LATEST_RULES, currency, decimals, opening, parameters, banks, scheme);
    }

    /// The same on this version of the rules.
    public static Genesis found(
            int rulesVersion,
            String currency,
            int decimals,
            OpeningState opening,
            Parameters parameters,
            List<SignedDescription> banks,
            SignatureScheme scheme) {
        Roster.requireRoomFor(banks.size());
        var founders = banks.stream().map(bank -> bank.verified(scheme)).toList();
        var genesis = new Genesis(LATEST_FORMAT, rulesVersion, currency, decimals, opening, parameters, founders);
        genesis.roster.requireFewGovernors();
        if (founders.stream().anyMatch(bank -> !bank.charter().equals(Charter.EQUAL)))
            genesis.roster.requireQuotasToFit();
        genesis.roster.keys().forEach(key -> require(scheme.isValidKey(key), key + " is not a usable key"));
        for (BankDescription founder : founders) {
            require(
                    founders.stream()
                                    .filter(other -> Names.isSameBic(founder.bic(), other.bic()))
                                    .count()
                            <= 1,
                    "two banks claim the BIC " + founder.bic());
        }
        return genesis;
    }

    /// The order in which founders get their indexes, for whoever must digest the opening balances first.
    public static List<BankDescription> inIndexOrder(List<BankDescription> founders) {
        return founders.stream()
                .sorted(Comparator.comparing(BankDescription::name))
                .toList();
    }

    public Hash hash() {
        return hash;
    }

    public SigningDomain domain(SignatureScheme scheme) {
        return new SigningDomain(hash, scheme);
    }

    /// The version of the rules from height 0, until governance switches it.
    public int rulesVersion() {
        return rulesVersion;
    }

    /// Whether a release before 3.0.0 can read it, and so may have run its ledger.
    public boolean admitsEarlierReleases() {
        return format < 3;
    }

    public String currency() {
        return currency;
    }

    public int decimals() {
        return decimals;
    }

    public OpeningState opening() {
        return opening;
    }

    public List<BankDescription> founders() {
        return founders;
    }

    /// The roster at height 0.
    public Roster roster() {
        return roster;
    }

    @Override
    public void write(Writer out) {
        if (rulesVersion > 1) out.u16(rulesVersion);
        out.text(currency).u8(decimals).put(opening).put(roster.parameters()).list(founders);
    }

    public static Genesis fromJson(byte[] bytes) {
        var json = Json.parse(bytes);
        int format = switch (json.path("format").stringValue("")) {
            case FORMAT + 1 -> 1;
            case FORMAT + 2 -> 2;
            default -> LATEST_FORMAT;
        };
        Json.requireFormat(json, FORMAT + format);
        boolean first = format == 1;
        require(!first || !json.has("rules_version"), "unknown field 'rules_version'");
        Json.allowOnly(
                json, "format", "hash", "rules_version", "currency", "decimals", "opening", "parameters", "banks");
        var set = Json.child(json, "parameters");
        var parameters = new TreeMap<String, Long>();
        set.propertyNames().forEach(name -> parameters.put(name, Json.integer(set, name)));
        var genesis = new Genesis(
                format,
                first ? 1 : Json.integer(json, "rules_version", 2, 0xffff),
                Json.text(json, "currency"),
                Json.integer(json, "decimals", 0, MAX_DECIMALS),
                OpeningState.fromJson(Json.child(json, "opening")),
                new Parameters(parameters),
                Json.list(json, "banks", Roster.MAX_BANKS, BankDescription::fromJson));
        require(
                genesis.hash.equals(Json.parsed(json, "hash", Hash::fromHex)),
                "the genesis was changed after it was built");
        return genesis;
    }

    public byte[] toJson() {
        var json = Json.object().put("format", FORMAT + format).put("hash", hash.toString());
        if (rulesVersion > 1) json.put("rules_version", rulesVersion);
        json.put("currency", currency).put("decimals", decimals).set("opening", opening.toJson());
        var parameters = json.putObject("parameters");
        roster.parameters().values().forEach(parameters::put);
        json.putArray("banks")
                .addAll(founders.stream().map(BankDescription::toJson).toList());
        return Json.toBytes(json);
    }

    private static Roster foundingRoster(List<BankDescription> founders, Parameters parameters) {
        var banks = new ArrayList<Bank>();
        var nodes = new ArrayList<Node>();
        var members = new ArrayList<Member>();
        for (BankDescription founder : founders) {
            int index = banks.size();
            banks.add(founder.toBank(index));
            for (NodeDescription node : founder.nodes()) {
                nodes.add(node.toNode(index));
                if (node.role() == Role.CORE)
                    members.add(new Member(node.name(), index, founder.name(), requireNonNull(node.votingKey())));
            }
        }
        return new Roster(banks, nodes, new Committee(FIRST_EPOCH, 1, members), parameters);
    }
}
