package meridian.testkit.simulation;

import static meridian.testkit.invariant.Promise.STATUS_IS_OF_WHAT_WAS_SENT;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import meridian.client.Answer;
import meridian.protocol.agent.AgentRegister;
import meridian.protocol.agent.CutOver;
import meridian.protocol.operation.Amount;
import meridian.testkit.simulation.MessageDesk.Listing;
import meridian.testkit.simulation.machine.Dice;
import org.jspecify.annotations.Nullable;

/// Sends copies of transactions to any gateway of any bank, each of which takes the debtor for its own. A copy differs
/// only as `docs/resends.md` allows, so no transaction may be paid twice, or both paid and rejected. The amount of the
/// Nth is 2^N, so that the money shows which were paid.
public final class TravellingMessages {
    public static final int MOST = 16;

    /// The account of each bank that pays, and that of bank 0 which is paid.
    public static final int PAYER = 0;

    public static final int PAYEE = 1;

    private static final Pattern STATUS = Pattern.compile("<TxSts>(\\w+)<(?:.*<ClrSysRef>([^<]+))?");

    private enum Kind {
        UETR,
        TX_ID,
        NEITHER
    }

    /// @param bic empty for the founder that is bank 0
    private record Original(int number, Kind kind, String bic, LocalDate date, Instant created, boolean isFlawed) {}

    private final Consortium consortium;
    private final Dice dice;
    private final List<Original> originals = new ArrayList<>();
    private final Map<Original, String> places = new HashMap<>();
    private final Map<Original, String> finalStatuses = new HashMap<>();
    private final Set<Original> refunded = new HashSet<>();
    private final Map<String, SimBank> winners = new HashMap<>();
    private @Nullable CutOver cutOver;

    public TravellingMessages(Consortium consortium, Dice dice) {
        this.consortium = consortium;
        this.dice = dice;
    }

    /// Makes one more, whose debtor's agent is one of these BICs or a founder.
    public void invent(List<String> bics, long nowMs) {
        if (originals.size() == MOST) return;
        originals.add(new Original(
                originals.size(),
                dice.pick(List.of(Kind.values())),
                dice.chance(0.25) ? "" : dice.pick(bics),
                AgentRegister.dayOf(nowMs).plusDays(dice.chance(0.7) ? 0 : dice.nextInt(4)),
                Instant.ofEpochMilli(nowMs),
                dice.chance(0.1)));
    }

    /// Release 3.0.0 paid for this agent at that bank.
    public void wasWon(String bic, SimBank bank) {
        winners.put(bic, bank);
    }

    /// Has each that is sound and due paid as release 3.0.0 did, by the bank that had its agent then.
    public void payBeforeTheSwitch(long nowMs, BiFunction<SimBank, String, Answer> paying) {
        for (Original each : originals) {
            if (each.isFlawed || each.date.isAfter(AgentRegister.dayOf(nowMs))) continue;
            SimBank bank = winners.getOrDefault(each.bic, consortium.bank(0));
            Answer paid = paying.apply(bank, xml(each, "first", each.created, " ", ""));
            require(paid.isApplied(), each, "was not paid before the switch");
            places.put(each, paid.height() + "/" + paid.index());
            finalStatuses.put(each, "ACSC");
        }
    }

    public void sendCopy(long nowMs) {
        if (originals.isEmpty()) return;
        Original original = dice.chance(0.4) ? originals.getLast() : dice.pick(originals);
        SimBank bank = dice.pick(consortium.banks());
        SimGateway gateway = dice.pick(bank.gateways());
        // No bank sees another's ids. So one from before the register goes to another bank than it had then only with
        // its own stamp, and with its own spelling until that bank knows of the cut-over.
        boolean isAstray = mayBeHeld(original) && !bank.equals(winners.getOrDefault(original.bic, consortium.bank(0)));
        boolean mayRespell = !isAstray || cutOverAt(gateway) != null;
        Instant created = !isAstray && dice.chance(0.4) ? Instant.ofEpochMilli(nowMs) : original.created;
        String messageId = original.kind != Kind.NEITHER && dice.chance(0.4) ? "again" : "first";
        String named = mayRespell && !original.bic.isEmpty() && dice.chance(0.2)
                ? "bank:" + dice.pick(consortium.banks())
                : "";
        String message = xml(original, messageId, created, " ".repeat(1 + dice.nextInt(2)), named);
        Duration timeout = dice.chance(0.7) ? Duration.ofSeconds(1) : dice.millis(1, 50);
        post(original, gateway, message, timeout, named.isEmpty());
    }

    /// Null until some gateway has known of it.
    public @Nullable CutOver cutOver() {
        for (SimBank bank : consortium.banks()) {
            for (SimGateway gateway : bank.gateways()) {
                if (cutOver == null) cutOver = cutOverAt(gateway);
            }
        }
        return cutOver;
    }

    private static @Nullable CutOver cutOverAt(SimGateway gateway) {
        return gateway.isUp() ? gateway.core().agents().cutOver() : null;
    }

    /// A founder's UETR keeps its id and its bank, however old it is.
    private boolean mayBeHeld(Original original) {
        if (original.kind == Kind.UETR && original.bic.isEmpty()) return false;
        CutOver known = cutOver();
        return known == null || (!known.isNone() && original.created.toEpochMilli() <= known.timeMillis());
    }

    /// Sends each as it was made to every bank.
    public void sendAll() {
        for (Original each : originals) {
            String message = xml(each, "first", each.created, " ", "");
            for (SimBank bank : consortium.banks()) post(each, bank.gateway(), message, Duration.ofSeconds(2), true);
        }
    }

    /// Of all that were reported as paid, in minor units.
    public long sumPaid() {
        return places.keySet().stream().mapToLong(each -> 1L << each.number).sum();
    }

    /// Those that are neither rejected nor shown to be paid, and that the cut-over cannot hold for good.
    public List<String> undecided() {
        return originals.stream()
                .filter(each -> !mayBeHeld(each) && !finalStatuses.containsKey(each) && !places.containsKey(each))
                .map(Original::toString)
                .toList();
    }

    private void post(Original original, SimGateway gateway, String message, Duration timeout, boolean isSameContent) {
        send(gateway, message, timeout, report -> {
            Matcher status = STATUS.matcher(report);
            if (!status.find()) throw new AssertionError("no status in " + report);
            if (status.group(1).equals("ACSC")) {
                String first = places.putIfAbsent(original, status.group(2));
                require(first == null || first.equals(status.group(2)), original, "was paid twice");
            }
            Matcher applied = Pattern.compile("(?:already applied|this amount) at ([0-9/]+)")
                    .matcher(report);
            if (applied.find()) {
                String first = places.putIfAbsent(original, applied.group(1));
                require(first == null || first.equals(applied.group(1)), original, "has applied twice");
            }
            boolean isHeld = report.contains("possible_duplicate") && report.contains("already applied at");
            if (isSameContent && isHeld)
                require(!"ACSC".equals(finalStatuses.get(original)), original, "was ACSC, and is held");
            if (status.group(1).equals("RJCT")) refunded.add(original);
            require(!refunded.contains(original) || !places.containsKey(original), original, "was refunded and paid");
            if (status.group(1).equals("PDNG") || !isSameContent) return;
            String earlier = finalStatuses.putIfAbsent(original, status.group(1));
            require(earlier == null || earlier.equals(status.group(1)), original, "was both paid and rejected");
        });
    }

    /// Sends any pacs.008 from the account `payer` to `payee`, and passes its report on.
    public static void send(SimGateway gateway, String message, Duration timeout, Consumer<String> report) {
        new MessageDesk(gateway.world, gateway.core().bank()).post(gateway, message, Listing.OWN, timeout, report);
    }

    private static void require(boolean holds, Original original, String otherwise) {
        STATUS_IS_OF_WHAT_WAS_SENT.require(holds, () -> original + " " + otherwise);
    }

    private String xml(Original original, String messageId, Instant created, String spaces, String named) {
        String name = "T" + spaces + original.number;
        String ids = switch (original.kind) {
            case UETR -> "<UETR>" + new UUID(7, original.number) + "</UETR>";
            case TX_ID -> "<TxId>" + name + "</TxId>";
            case NEITHER -> "<EndToEndId>" + name + "</EndToEndId>";
        };
        String member = original.bic.isEmpty() ? consortium.bank(0).toString() : named;
        String agent = (original.bic.isEmpty() ? "" : "<BICFI>" + original.bic + "</BICFI>")
                + (member.isEmpty() ? "" : "<ClrSysMmbId><MmbId>" + member + "</MmbId></ClrSysMmbId>");
        return """
                <FIToFICstmrCdtTrf><GrpHdr><MsgId>%s</MsgId><CreDtTm>%s</CreDtTm><NbOfTxs>1</NbOfTxs></GrpHdr>
                <CdtTrfTxInf><PmtId>%s</PmtId><IntrBkSttlmAmt Ccy="%s">%s</IntrBkSttlmAmt>
                <IntrBkSttlmDt>%s</IntrBkSttlmDt><DbtrAcct><Id><Othr><Id>payer</Id></Othr></Id></DbtrAcct>
                <DbtrAgt><FinInstnId>%s</FinInstnId></DbtrAgt><CdtrAcct><Id><Othr><Id>payee</Id></Othr></Id></CdtrAcct>
                </CdtTrfTxInf></FIToFICstmrCdtTrf>
                """.formatted(
                messageId,
                created,
                ids,
                original.isFlawed ? "XXX" : consortium.genesis().currency(),
                Amount.format(1L << original.number, consortium.genesis().decimals()),
                original.date,
                agent);
    }
}
