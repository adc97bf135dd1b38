package meridian.gateway;

import static java.util.Objects.requireNonNull;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import meridian.gateway.GatewaySettings.HostedBank;
import meridian.gateway.access.Holder;
import meridian.gateway.access.TokenFile;
import meridian.gateway.access.TokenLimits;
import meridian.gateway.api.Api;
import meridian.server.http.HttpSettings;
import meridian.server.http.ServerTls;
import meridian.server.http.Token;
import meridian.server.http.TokenFiles;
import meridian.server.metrics.CredentialMetrics;
import meridian.server.metrics.Metrics;
import meridian.server.process.Chore;
import meridian.server.process.Reload;
import meridian.server.process.SettingsFile;
import meridian.transport.process.StartupException;
import org.jspecify.annotations.Nullable;

/// What a gateway takes up without a restart: its tokens, its TLS files and its floors.
final class LiveSettings {
    private static final Duration PAUSE = Duration.ofSeconds(1);

    /// So that a process with many banks spends no more on looking than one with fifty.
    private static final int FILES_PER_PAUSE = 200;

    private final Set<String> banks;
    private final IntSupplier decimals;
    private final Map<Path, TokenLimits> limits = new HashMap<>();
    private final TokenFiles tokens;
    private final Reload reload = new Reload();
    private GatewaySettings settings;
    private Map<Path, Holder> holders;
    private Map<Token, Holder> admitted;
    private volatile @Nullable Path file;

    /// Refuses with a [StartupException] unless every token can be used.
    LiveSettings(GatewaySettings first) {
        settings = first;
        decimals = () -> SettingsFile.readGenesis(first.genesis()).decimals();
        banks = first.banks().stream().map(HostedBank::bank).collect(Collectors.toSet());
        holders = holdersIn(first);
        tokens = new TokenFiles(List.copyOf(holders.keySet()), this::readToken);
        admitted = holders();
    }

    private Token readToken(Path path) {
        TokenFile read = TokenFile.read(path, requireNonNull(holders.get(path)).bank(), decimals);
        limits.put(path, read.limits());
        return Token.inFile(read.secret(), path);
    }

    private Map<Path, Holder> holdersIn(GatewaySettings listed) {
        var byFile = new LinkedHashMap<Path, Holder>();
        for (HostedBank bank : listed.banks()) {
            if (!banks.contains(bank.bank())) continue;
            for (var grant : bank.grants()) {
                if (byFile.put(grant.file(), new Holder(bank.bank(), grant)) != null)
                    throw new StartupException("shared_token", grant.file() + " holds a token that is listed already");
            }
        }
        return byFile;
    }

    synchronized Map<Token, Holder> holders() {
        return tokens.holders(path -> {
            Holder listed = requireNonNull(holders.get(path));
            return new Holder(listed.bank(), listed.grant(), requireNonNull(limits.get(path)));
        });
    }

    void follow(Path settingsFile) {
        file = settingsFile;
    }

    /// Begins to look for changes. `changed` gets each new version of the settings, and may refuse it.
    Chore watch(Api api, @Nullable ServerTls tls, Metrics metrics, Consumer<GatewaySettings> changed) {
        var shown = new CredentialMetrics(metrics, tls, "bank");
        api.reloadWith(bank -> look(api, tls, changed, bank::equals));
        return new Chore("reload", () -> {
            shown.update(look(api, tls, changed, _ -> true).size());
            return pause();
        });
    }

    private synchronized Duration pause() {
        return PAUSE.multipliedBy(Math.ceilDiv(holders.size() + 1, FILES_PER_PAUSE));
    }

    /// Returns what could not be taken up, of the process or of these banks.
    private synchronized List<StartupException> look(
            Api api, @Nullable ServerTls tls, Consumer<GatewaySettings> changed, Predicate<String> isAsking) {
        Path source = file;
        if (source != null) reload.ifChanged(List.of(source), () -> adopt(GatewaySettings.read(source), changed));
        var _ = tokens.follow(List.copyOf(holders.keySet()));
        Map<Token, Holder> now = holders();
        if (!now.equals(admitted)) api.admit(now);
        admitted = now;

        var refusals = new ArrayList<StartupException>();
        tokens.refusals().forEach((path, refusal) -> {
            if (isAsking.test(requireNonNull(holders.get(path)).bank())) refusals.add(refusal);
        });
        HttpSettings.Tls files = settings.http().tls();
        if (tls != null && files != null) Optional.ofNullable(tls.follow(files)).ifPresent(refusals::add);
        Optional.ofNullable(reload.refusal()).ifPresent(refusals::add);
        return refusals;
    }

    private void adopt(GatewaySettings next, Consumer<GatewaySettings> changed) {
        if ((next.http().tls() == null) != (settings.http().tls() == null))
            throw new StartupException("bad_settings", "only a restart turns TLS on or off");
        Map<Path, Holder> listed = holdersIn(next);
        changed.accept(next);
        holders = listed;
        settings = next;
    }
}
