package meridian.protocol.act;

import static meridian.protocol.wire.MalformedException.require;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import meridian.protocol.agent.AgentEntry;
import meridian.protocol.committee.Committee;
import meridian.protocol.crypto.PublicKey;
import meridian.protocol.crypto.Sha256;
import meridian.protocol.genesis.BankDescription;
import meridian.protocol.genesis.NodeDescription;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.ClosingTime;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Parameter;
import meridian.protocol.roster.Quotas;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.Variants;
import meridian.protocol.wire.Writable;
import meridian.protocol.wire.Writer;
import org.jspecify.annotations.Nullable;

/// What a proposal does.
public sealed interface Change extends Writable {
    Variants<Change> VARIANTS = new Variants<Change>("change")
            .with(1, AdmitBank.class, in -> new AdmitBank(BankDescription.read(in)))
            .with(2, ReadmitBank.class, in -> new ReadmitBank(BankDescription.read(in)))
            .with(3, SuspendBank.class, in -> new SuspendBank(Names.read(in), in.bool()))
            .with(4, AddNode.class, in -> new AddNode(Names.read(in), NodeDescription.read(in)))
            .with(5, RemoveNode.class, in -> new RemoveNode(Names.read(in)))
            .with(6, SetParameter.class, in -> new SetParameter(Parameter.named(Names.read(in)), in.u64()))
            .with(7, SwitchRules.class, in -> new SwitchRules(in.u16(), in.u64()))
            .with(8, AddKey.class, in -> new AddKey(Names.read(in), in.oneOf(KeyKind.values()), ProvenKey.read(in)))
            .with(9, RevokeKey.class, in -> new RevokeKey(Names.read(in), PublicKey.read(in)))
            .with(10, ReplaceNodeKey.class, in -> new ReplaceNodeKey(Names.read(in), ProvenKey.read(in)))
            .with(11, MoveNode.class, in -> new MoveNode(Names.read(in), Address.read(in)))
            .with(12, RestNode.class, in -> new RestNode(Names.read(in), in.bool()))
            .with(20, Resize.class, in -> new Resize(in.u8()))
            .with(21, ScheduleDays.class, in -> new ScheduleDays(in.optional(ClosingTime::read)))
            .with(15, AdmitBanks.class, in -> new AdmitBanks(in.list(Roster.MAX_BANKS, BankDescription::read)))
            .with(16, SetClass.class, in -> new SetClass(Names.read(in), in.bool()))
            .with(17, SetQuotas.class, in -> new SetQuotas(Names.read(in), Quotas.read(in)))
            .with(13, LocateNode.class, in -> new LocateNode(Names.read(in), Location.read(in)))
            .with(
                    14,
                    RegisterAgents.class,
                    in -> new RegisterAgents(in.list(RegisterAgents.MAX_BYTES, AgentEntry::read)));

    enum KeyKind {
        PAYMENT,
        GATEWAY,
        GOVERNANCE,
        TREASURY
    }

    /// The change in plain words, for those who are asked to approve it. No two changes have the same words.
    String describe();

    /// A change that one bank may make alone.
    sealed interface Own extends Change {
        String owner(Roster roster);
    }

    sealed interface OfOwnKey extends Own {
        String bank();

        @Override
        default String owner(Roster roster) {
            return bank();
        }
    }

    sealed interface OfOwnNode extends Own {
        String node();

        @Override
        default String owner(Roster roster) {
            return roster.bank(roster.requireNode(node()).bank()).name();
        }
    }

    /// A change that takes all of a bank's keys from its description.
    sealed interface OfDescription extends Change {
        BankDescription bank();
    }

    record AdmitBank(BankDescription bank) implements OfDescription {
        @Override
        public String describe() {
            return "admit " + withNodes(bank);
        }

        @Override
        public void write(Writer out) {
            out.put(bank);
        }
    }

    /// Admits all of these banks or none, from version 3 of the rules.
    record AdmitBanks(List<BankDescription> banks) implements Change {
        /// Of the descriptions, which leaves an act room for its approvals. That is about 340 participants.
        public static final int MAX_BYTES = 48 << 10;

        public AdmitBanks {
            banks = List.copyOf(banks);
            require(!banks.isEmpty(), "there is no bank to admit");
            require(
                    banks.stream().mapToInt(bank -> bank.encoded().length).sum() <= MAX_BYTES,
                    "too many banks for one proposal");
        }

        /// As few changes as admit them all, in this order.
        public static List<AdmitBanks> inParts(List<BankDescription> banks) {
            var parts = new ArrayList<AdmitBanks>();
            int first = 0;
            int bytes = 0;
            for (int i = 0; i < banks.size(); i++) {
                int size = banks.get(i).encoded().length;
                if (bytes + size > MAX_BYTES) {
                    parts.add(new AdmitBanks(banks.subList(first, i)));
                    first = i;
                    bytes = 0;
                }
                bytes += size;
            }
            parts.add(new AdmitBanks(banks.subList(first, banks.size())));
            return parts;
        }

        @Override
        public String describe() {
            return "admit " + banks.size() + " banks, from " + banks.getFirst().name() + " to "
                    + banks.getLast().name() + " (list " + Sha256.of("admitted-banks/1", this) + ")"
                    + banks.stream()
                            .filter(bank ->
                                    bank.charter().governs() || bank.charter().quotas() != null)
                            .map(bank -> ", among them " + bank.name()
                                    + (bank.charter().governs() ? " as a governor" : "") + askedBy(bank))
                            .collect(Collectors.joining());
        }

        @Override
        public void write(Writer out) {
            out.list(banks);
        }
    }

    /// A governor becomes a participant only once it has no node. Its quotas stay.
    record SetClass(String bank, boolean governs) implements Change {
        public SetClass {
            Names.checkBank(bank);
        }

        @Override
        public String describe() {
            return "make " + bank + (governs ? " a governor" : " a participant");
        }

        @Override
        public void write(Writer out) {
            out.text(bank).bool(governs);
        }
    }

    /// With null, votes close the day again.
    record ScheduleDays(@Nullable ClosingTime closing) implements Change {
        @Override
        public String describe() {
            return "close each business day " + (closing == null ? "by the banks' votes" : "at " + closing.describe());
        }

        @Override
        public void write(Writer out) {
            out.optional(closing);
        }
    }

    record SetQuotas(String bank, Quotas quotas) implements Change {
        public SetQuotas {
            Names.checkBank(bank);
        }

        @Override
        public String describe() {
            return "allow " + bank + " " + quotas.describe();
        }

        @Override
        public void write(Writer out) {
            out.text(bank).put(quotas);
        }
    }

    /// Replaces all of a bank's keys and nodes, and lifts its bar. It also serves a bank that lost its keys.
    record ReadmitBank(BankDescription bank) implements OfDescription {
        @Override
        public String describe() {
            return "readmit " + withNodes(bank);
        }

        @Override
        public void write(Writer out) {
            out.put(bank);
        }
    }

    record SuspendBank(String bank, boolean suspended) implements Change {
        public SuspendBank {
            Names.checkBank(bank);
        }

        @Override
        public String describe() {
            return (suspended ? "suspend " : "reinstate ") + bank;
        }

        @Override
        public void write(Writer out) {
            out.text(bank).bool(suspended);
        }
    }

    record AddNode(String bank, NodeDescription node) implements Change {
        public AddNode {
            Names.checkBank(bank);
        }

        @Override
        public String describe() {
            return "add to " + bank + " the " + spelledOut(node);
        }

        @Override
        public void write(Writer out) {
            out.text(bank).put(node);
        }
    }

    /// The consortium may also make this one, as it may any bank's own change.
    record RemoveNode(String node) implements OfOwnNode {
        public RemoveNode {
            Names.checkNode(node);
        }

        @Override
        public String describe() {
            return "remove " + node;
        }

        @Override
        public void write(Writer out) {
            out.text(node);
        }
    }

    record SetParameter(Parameter parameter, long value) implements Change {
        public SetParameter {
            parameter.check(value);
        }

        @Override
        public String describe() {
            return "set " + parameter + " to " + value;
        }

        @Override
        public void write(Writer out) {
            out.text(parameter.toString()).u64(value);
        }
    }

    /// Orders the members to fill or free seats, from version 3 of the rules. They do so once the next committee is
    /// ready.
    record Resize(int seats) implements Change {
        public Resize {
            require(
                    seats % 3 == 1 && seats >= 4 && seats <= Committee.MAX_SIZE,
                    "the seats must be 3f+1: 4, 7, 10, 13 and so on, up to " + Committee.MAX_SIZE);
        }

        @Override
        public String describe() {
            return "give the committee " + seats + " seats, of which " + seats / 3 + " may fail or lie";
        }

        @Override
        public void write(Writer out) {
            out.u8(seats);
        }
    }

    record SwitchRules(int version, long fromHeight) implements Change {
        public SwitchRules {
            require(version >= 1 && version <= 0xffff && fromHeight >= 1, "versions and heights count from 1");
        }

        @Override
        public String describe() {
            return "execute by version " + version + " of the rules from height " + fromHeight;
        }

        @Override
        public void write(Writer out) {
            out.u16(version).u64(fromHeight);
        }
    }

    /// A payment or gateway key comes into force beside the present one. A governance or treasury key replaces it.
    record AddKey(String bank, KeyKind kind, ProvenKey key) implements OfOwnKey {
        @Override
        public String describe() {
            return "give " + bank + " the " + Json.nameOf(kind) + " key " + key.key();
        }

        @Override
        public void write(Writer out) {
            out.text(bank).u8(kind.ordinal()).put(key);
        }
    }

    record RevokeKey(String bank, PublicKey key) implements OfOwnKey {
        @Override
        public String describe() {
            return "revoke the key " + key + " of " + bank;
        }

        @Override
        public void write(Writer out) {
            out.text(bank).put(key);
        }
    }

    record ReplaceNodeKey(String node, ProvenKey key) implements OfOwnNode {
        @Override
        public String describe() {
            return "give " + node + " the identity key " + key.key();
        }

        @Override
        public void write(Writer out) {
            out.text(node).put(key);
        }
    }

    record MoveNode(String node, Address address) implements OfOwnNode {
        @Override
        public String describe() {
            return "move " + node + " to " + address;
        }

        @Override
        public void write(Writer out) {
            out.text(node).put(address);
        }
    }

    record RestNode(String node, boolean resting) implements OfOwnNode {
        @Override
        public String describe() {
            return resting ? "rest " + node + ", which hands over any seat" : "return " + node + " to service";
        }

        @Override
        public void write(Writer out) {
            out.text(node).bool(resting);
        }
    }

    record LocateNode(String node, Location location) implements Change {
        public LocateNode {
            Names.checkNode(node);
            require(location.isKnown(), "a location cannot be empty");
        }

        @Override
        public String describe() {
            return "locate " + node + " in " + location;
        }

        @Override
        public void write(Writer out) {
            out.text(node).put(location);
        }
    }

    /// Appends to the register of agents, from version 3 of the rules. [AgentPlan] makes these from a table.
    record RegisterAgents(List<AgentEntry> entries) implements Change {
        /// Of the entries, which leaves an act room for its approvals. That is about 2,000 of them.
        public static final int MAX_BYTES = 48 << 10;

        private static final int SPELLED_OUT = 3;

        public RegisterAgents {
            entries = List.copyOf(entries);
            require(!entries.isEmpty(), "there is no agent to register");
            require(bytesOf(entries) <= MAX_BYTES, "too many agents for one proposal");
        }

        public static int bytesOf(List<AgentEntry> entries) {
            return entries.stream().mapToInt(entry -> entry.encoded().length).sum();
        }

        @Override
        public String describe() {
            String first = entries.stream()
                    .limit(SPELLED_OUT)
                    .map(AgentEntry::describe)
                    .collect(Collectors.joining(", "));
            int more = entries.size() - SPELLED_OUT;
            return "assign " + first + (more > 0 ? " and " + more + " more" : "") + " (list "
                    + Sha256.of("agent-entries/1", this) + ")";
        }

        @Override
        public void write(Writer out) {
            out.list(entries);
        }
    }

    private static String askedBy(BankDescription bank) {
        Quotas quotas = bank.charter().quotas();
        return (bank.charter().governs() ? "" : " as a participant")
                + (quotas == null ? "" : " (allowed " + quotas.describe() + ")");
    }

    private static String withNodes(BankDescription bank) {
        return bank.name() + askedBy(bank) + " with the governance key " + bank.governanceKey()
                + (bank.treasuryKey() == null ? ", no treasury key" : ", the treasury key " + bank.treasuryKey())
                + ", the payment key " + bank.paymentKey() + ", the gateway key " + bank.gatewayKey()
                + (bank.bic() == null ? ", no BIC" : ", the BIC " + bank.bic())
                + bank.nodes().stream()
                        .map(node -> " and the " + spelledOut(node))
                        .collect(Collectors.joining());
    }

    private static String spelledOut(NodeDescription node) {
        String where = node.address() + (node.location().isKnown() ? " in " + node.location() : "");
        return Json.nameOf(node.role()) + " " + node.name() + " at " + where + " with the identity key "
                + node.identityKey() + (node.votingKey() == null ? "" : " and the voting key " + node.votingKey());
    }
}
