package meridian.testkit.simulation;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import meridian.protocol.crypto.SignatureScheme;
import meridian.protocol.crypto.SigningDomain;
import meridian.protocol.genesis.BankSecrets;
import meridian.protocol.genesis.BankSecrets.NodePlan;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NewForms;
import meridian.protocol.operation.AccountId;
import meridian.protocol.roster.Address;
import meridian.protocol.roster.Charter;
import meridian.protocol.roster.Location;
import meridian.protocol.roster.Parameters;
import meridian.protocol.roster.Role;
import meridian.protocol.roster.Roster;
import meridian.replica.ledger.Ledger;
import meridian.replica.ledger.OpeningBalances;
import meridian.replica.ledger.Parallel;
import meridian.replica.signing.SigningRecord;
import meridian.testkit.invariant.Checker;
import meridian.testkit.simulation.disk.Volume;
import meridian.testkit.simulation.machine.Dice;
import meridian.testkit.simulation.machine.FakeSignatures;

/// A consortium's keys, disks and genesis, made by the production ceremony. Each core node and standby has a bank of
/// its own, and the watchers are shared out among those.
final class Founding {
    /// Account 0 of each paying bank, which funds the accounts of a story.
    static final long TREASURY_BALANCE = 1_000_000_000_000L;
    /// Accounts from 1 to this are funded, for [Traffic].
    static final int BUSY_ACCOUNTS = 6;
    static final long BUSY_BALANCE = 1_000;
    /// The accounts after the busy ones are empty, and are handed to stories.
    static final int STORY_ACCOUNTS = 14;

    /// Where there are more banks than may govern. The rest are participants.
    private static final int USUAL_GOVERNORS = 30;

    final SignatureScheme scheme = new FakeSignatures();
    final Keyring keyring = new Keyring(scheme);
    final Map<String, Volume> volumes = new LinkedHashMap<>();
    final List<BankSecrets> secrets = new ArrayList<>();
    final List<Integer> bystanders = new ArrayList<>();
    final OpeningBalances balances;
    final Genesis genesis;
    final SigningDomain domain;
    private final Map<AccountId, Long> opening = new TreeMap<>();
    private final Function<String, Location> locations;

    Founding(
            int rulesVersion,
            int cores,
            int standbys,
            int watchers,
            int payingBanks,
            int bystanders,
            int idleAccounts,
            Parameters parameters,
            Function<String, Location> locations,
            Dice dice) {
        this.locations = locations;
        var plans = new ArrayList<List<NodePlan>>();
        while (plans.size() < Math.max(cores + standbys, payingBanks)) plans.add(new ArrayList<>());
        for (int i = 0; i < cores; i++) plans.get(i).add(plan(Role.CORE, i, dice));
        for (int i = 0; i < standbys; i++) plans.get(cores + i).add(plan(Role.STANDBY, i, dice));
        for (int i = 0; i < watchers; i++) plans.get(i % plans.size()).add(plan(Role.WATCHER, i, dice));
        for (List<NodePlan> nodes : plans) foundBank(nodes, dice);
        balances = openAccounts(payingBanks, idleAccounts);
        for (int i = Math.max(USUAL_GOVERNORS, cores + standbys);
                plans.size() > Roster.MAX_GOVERNORS && i < plans.size();
                i++) makeParticipant(i);
        for (int i = plans.size(); i < plans.size() + bystanders; i++) {
            foundBank(List.of(), dice);
            if (NewForms.holdUnder(rulesVersion)) makeParticipant(i);
            this.bystanders.add(i);
        }
        var descriptions = secrets.stream().map(BankSecrets::description).toList();
        // An earlier release's ceremony let any number of banks govern.
        var founders = NewForms.holdUnder(rulesVersion)
                ? Genesis.found("EUR", 2, balances.state(), parameters, descriptions, scheme)
                        .founders()
                : descriptions.stream().map(bank -> bank.verified(scheme)).toList();
        genesis = new Genesis(rulesVersion, "EUR", 2, balances.state(), parameters, founders);
        domain = genesis.domain(scheme);
    }

    Checker newChecker() {
        return new Checker(domain, Ledger.open(genesis, scheme, balances, Parallel.ONE_THREAD), opening);
    }

    /// Makes the keys and the disk of a bank that is not in the genesis, with one standby.
    BankSecrets foundLateBank(Role role, Dice dice) {
        return foundBank(List.of(plan(role, volumes.size(), dice)), dice);
    }

    private void makeParticipant(int bank) {
        secrets.set(bank, secrets.get(bank).asking(Charter.asked(false, null), scheme));
    }

    private NodePlan plan(Role role, int index, Dice dice) {
        String name = role.name().toLowerCase(Locale.ROOT) + "-" + (index + 1);
        volumes.put(name, new Volume(dice.fork()));
        return new NodePlan(name, role, new Address(name, 9000), locations.apply(name));
    }

    private BankSecrets foundBank(List<NodePlan> nodes, Dice dice) {
        BankSecrets bank = BankSecrets.create(
                String.format(Locale.ROOT, "B%02d", secrets.size() + 1),
                null,
                nodes,
                node -> SigningRecord.create(requireNonNull(volumes.get(node)).disk(), scheme, dice),
                scheme,
                dice);
        secrets.add(bank);
        keyring.keep(bank);
        return bank;
    }

    private OpeningBalances openAccounts(int payingBanks, int idleAccounts) {
        for (int i = 0; i < idleAccounts; i++) opening.put(new AccountId(0, (1L << 40) + 977L * i), (long) i);
        for (int bank = 0; bank < payingBanks; bank++) {
            opening.put(new AccountId(bank, 0), TREASURY_BALANCE);
            for (int number = 1; number <= BUSY_ACCOUNTS + STORY_ACCOUNTS; number++) {
                opening.put(new AccountId(bank, number), number <= BUSY_ACCOUNTS ? BUSY_BALANCE : 0);
            }
        }
        var builder = new OpeningBalances.Builder();
        opening.forEach(builder::add);
        return builder.build();
    }
}
