package meridian.gateway;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import meridian.client.store.BackupSettings;
import meridian.gateway.access.Grant;
import meridian.gateway.iso.IsoSettings;
import meridian.gateway.liquidity.AccountFloor;
import meridian.protocol.json.Json;
import meridian.protocol.roster.Names;
import meridian.protocol.roster.Roster;
import meridian.protocol.wire.MalformedException;
import meridian.server.http.HttpSettings;
import meridian.server.objects.StoreSettings;
import meridian.server.process.SettingsFile;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/// A gateway process's settings file. `docs/settings.md` describes each field.
///
/// @param data holds a folder for each bank, named after it
/// @param banks share the one HTTP server, which tells them apart by their tokens
/// @param batchTick see [meridian.client.ClientSettings#batchTick]
/// @param backupStore null for a folder beside `data`
public record GatewaySettings(
        String name,
        Path genesis,
        Path data,
        HttpSettings http,
        List<HostedBank> banks,
        Duration batchTick,
        @Nullable StoreSettings backupStore,
        Duration backupInterval,
        IsoSettings iso,
        List<AccountFloor> floors) {
    public static final String FORMAT = "meridian-gateway/2";

    /// It had no `tokens`, and is read as it is.
    public static final String FIRST_FORMAT = "meridian-gateway/1";

    private static final String ID_HORIZON = "id_horizon_days";
    private static final int MAX_HORIZON_DAYS = 3650;
    private static final int MAX_TOKENS = 64;
    private static final int MAX_TICK_MILLIS = 250;
    private static final int MAX_BACKUP_SECONDS = 600;

    /// One bank that the process acts for.
    ///
    /// @param gatewayKey identifies the gateway to the nodes
    /// @param tokenFile holds the token for payments
    /// @param tokens the bank's further tokens
    /// @param spare does not open when it starts, but only once a caller waits and no other gateway writes
    /// @param idHorizon see [meridian.client.ClientSettings#idHorizon]
    public record HostedBank(
            String bank,
            Path paymentKey,
            Path gatewayKey,
            Path tokenFile,
            List<Grant> tokens,
            boolean spare,
            Duration idHorizon) {
        public HostedBank {
            Names.checkBank(bank);
            tokens = List.copyOf(tokens);
            MalformedException.require(
                    grants(tokenFile, tokens).stream()
                                    .map(Grant::name)
                                    .distinct()
                                    .count()
                            == tokens.size() + 1,
                    "two tokens of " + bank + " have one name; 'payments' is that of 'token_file'");
        }

        /// One that forgets no id.
        public HostedBank(
                String bank, Path paymentKey, Path gatewayKey, Path tokenFile, List<Grant> tokens, boolean spare) {
            this(bank, paymentKey, gatewayKey, tokenFile, tokens, spare, Duration.ZERO);
        }

        /// All of the bank's tokens.
        public List<Grant> grants() {
            return grants(tokenFile, tokens);
        }

        private static List<Grant> grants(Path tokenFile, List<Grant> tokens) {
            return Stream.concat(Stream.of(Grant.payments(tokenFile)), tokens.stream())
                    .toList();
        }

        static HostedBank fromJson(JsonNode json, SettingsFile file) {
            // Release 3.0.0 wrote `gateways`, which has no effect.
            Json.allowOnly(
                    json,
                    "bank",
                    "payment_key",
                    "gateway_key",
                    "token_file",
                    "tokens",
                    "spare",
                    "gateways",
                    ID_HORIZON);
            return new HostedBank(
                    Json.text(json, "bank"),
                    file.path(json, "payment_key"),
                    file.path(json, "gateway_key"),
                    file.path(json, "token_file"),
                    json.has("tokens")
                            ? Json.list(json, "tokens", MAX_TOKENS, token -> Grant.fromJson(token, file))
                            : List.of(),
                    json.has("spare") && Json.bool(json, "spare"),
                    Duration.ofDays(json.has(ID_HORIZON) ? Json.integer(json, ID_HORIZON, 1, MAX_HORIZON_DAYS) : 0));
        }

        ObjectNode toJson() {
            ObjectNode json = Json.object()
                    .put("bank", bank)
                    .put("payment_key", paymentKey.toString())
                    .put("gateway_key", gatewayKey.toString())
                    .put("token_file", tokenFile.toString())
                    .put("spare", spare);

            if (!idHorizon.isZero()) json.put(ID_HORIZON, idHorizon.toDays());
            json.putArray("tokens").addAll(tokens.stream().map(Grant::toJson).toList());
            return json;
        }
    }

    public GatewaySettings {
        banks = List.copyOf(banks);
        MalformedException.require(!banks.isEmpty(), "'banks' is empty");
        MalformedException.require(
                banks.stream().map(HostedBank::bank).distinct().count() == banks.size(), "a bank is listed twice");
        for (AccountFloor floor : floors) {
            MalformedException.require(
                    banks.stream().anyMatch(each -> each.bank().equals(floor.bank())),
                    "'" + AccountFloor.FIELD + "' has an account of " + floor.bank() + ", which is not in 'banks'");
        }
        for (String owner : iso.defaultAccounts().keySet()) {
            MalformedException.require(
                    banks.stream().anyMatch(each -> each.bank().equals(owner)),
                    "'" + IsoSettings.DEFAULT_ACCOUNTS + "' has one of " + owner + ", which is not in 'banks'");
        }
    }

    /// With the default backups.
    public GatewaySettings(
            String name, Path genesis, Path data, HttpSettings http, List<HostedBank> banks, Duration batchTick) {
        this(
                name,
                genesis,
                data,
                http,
                banks,
                batchTick,
                null,
                BackupSettings.DEFAULT_INTERVAL,
                IsoSettings.DEFAULT,
                List.of());
    }

    public GatewaySettings withBanks(List<HostedBank> others) {
        var kept = floors.stream()
                .filter(floor -> others.stream().anyMatch(each -> each.bank().equals(floor.bank())));
        return new GatewaySettings(
                name,
                genesis,
                data,
                http,
                others,
                batchTick,
                backupStore,
                backupInterval,
                iso.forBanks(others.stream().map(HostedBank::bank).toList()),
                kept.toList());
    }

    public GatewaySettings withIso(IsoSettings other) {
        return new GatewaySettings(
                name, genesis, data, http, banks, batchTick, backupStore, backupInterval, other, floors);
    }

    /// Every path in the result is absolute.
    public static GatewaySettings read(Path file) {
        return new SettingsFile(file).read(FORMAT, FIRST_FORMAT, GatewaySettings::fromJson);
    }

    private static GatewaySettings fromJson(JsonNode json, SettingsFile file) {
        Json.allowOnly(
                json,
                "format",
                "name",
                "genesis",
                "data",
                "http",
                "banks",
                "batch_tick_ms",
                "backup_store",
                "backup_interval_s",
                AccountFloor.FIELD,
                IsoSettings.INSTANT_LIMIT,
                IsoSettings.STAMP_ZONE,
                IsoSettings.RECORD_DAYS,
                IsoSettings.MESSAGE_HORIZON,
                IsoSettings.DEFAULT_ACCOUNTS);
        return new GatewaySettings(
                Json.text(json, "name"),
                file.path(json, "genesis"),
                file.path(json, "data"),
                HttpSettings.fromJson(Json.child(json, "http"), file),
                Json.list(json, "banks", Roster.MAX_BANKS, bank -> HostedBank.fromJson(bank, file)),
                Duration.ofMillis(
                        json.has("batch_tick_ms") ? Json.integer(json, "batch_tick_ms", 0, MAX_TICK_MILLIS) : 0),
                json.has("backup_store") ? StoreSettings.fromJson(Json.child(json, "backup_store"), file) : null,
                json.has("backup_interval_s")
                        ? Duration.ofSeconds(Json.integer(json, "backup_interval_s", 1, MAX_BACKUP_SECONDS))
                        : BackupSettings.DEFAULT_INTERVAL,
                IsoSettings.fromJson(json),
                AccountFloor.listedIn(json));
    }

    /// Writes the paths as they are, so relative ones must start from the folder that the file will be in.
    public byte[] toJson() {
        var json = Json.object()
                .put("format", FORMAT)
                .put("name", name)
                .put("genesis", genesis.toString())
                .put("data", data.toString());
        json.set("http", http.toJson());
        json.putArray("banks").addAll(banks.stream().map(HostedBank::toJson).toList());
        if (!batchTick.isZero()) json.put("batch_tick_ms", batchTick.toMillis());
        if (backupStore != null) json.set("backup_store", backupStore.toJson());
        if (!backupInterval.equals(BackupSettings.DEFAULT_INTERVAL)) {
            json.put("backup_interval_s", backupInterval.toSeconds());
        }
        iso.addTo(json);
        floors.forEach(floor -> floor.addTo(json));
        return Json.toBytes(json);
    }
}
