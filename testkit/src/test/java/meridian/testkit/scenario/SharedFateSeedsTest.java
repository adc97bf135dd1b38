package meridian.testkit.scenario;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import meridian.gateway.inbox.Delivery;
import meridian.gateway.iso.Pacs008;
import meridian.gateway.iso.Verdict;
import meridian.gateway.letter.Ticket;
import meridian.gateway.store.Fate;
import meridian.protocol.operation.Operation;
import meridian.testkit.invariant.Agreement.Offer;
import meridian.testkit.simulation.BankSystems;
import meridian.testkit.simulation.Consortium;
import meridian.testkit.simulation.SimGateway;
import meridian.testkit.simulation.Simulation;
import meridian.testkit.simulation.machine.Dice;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/// Two banks keep their books as the manual tells them to: the payer refunds a payment on any `RJCT`, and the payee
/// books each credit once. Every payment is sent as several copies, at once or long apart and at either gateway, while
/// gateways die, the payer cancels ids, and the payee says anything or nothing. The books must equal the ledger.
class SharedFateSeedsTest {
    private static final int PAYER = 0;
    private static final int PAYEE = 1;
    private static final int ROUNDS = 40;
    private static final Duration ROUND = ofMillis(900);

    /// What a system on the way does to a transaction. Each copy has up to two of these.
    private enum Change {
        NO_UETR("<UETR>.*</UETR>", ""),
        NO_TX_ID("<TxId>.*</TxId>", ""),
        NO_DATE("<IntrBkSttlmDt>.*</IntrBkSttlmDt>", ""),
        EMPTY_DATE("<IntrBkSttlmDt>.*</IntrBkSttlmDt>", "<IntrBkSttlmDt/>"),
        NO_INSTRUCTION_ID("<InstrId>.*</InstrId>", ""),
        RESPELLED("Müller", "Mueller"),
        /// The payer's own gateway rejects it.
        UNCLEAR_TIME("</PmtId>", "</PmtId><SttlmTmReq><RjctTm>12:00:00</RjctTm></SttlmTmReq>"),
        /// It has a stamp of its own, and so a later deadline.
        STAMPED_ANEW("", "");

        final String from;
        final String to;

        Change(String from, String to) {
            this.from = from;
            this.to = to;
        }
    }

    /// One text of a payment.
    private record Copy(int payment, Offer offer, String xml) {}

    static Stream<Arguments> runs() {
        return IntStream.rangeClosed(1, Integer.getInteger("fate.seeds", 6))
                .mapToObj(seed -> Arguments.of(seed, seed % 3 == 1 ? 4 : 5, seed % 3 == 0));
    }

    @ParameterizedTest
    @MethodSource("runs")
    void noPaymentIsBothRefundedAndPaidAndEachIsOneOrTheOther(long seed, int rules, boolean mayWait) {
        new Run(seed, rules, mayWait).play();
    }

    private static final class Run {
        final Consortium consortium;
        final Dice dice;
        final BankSystems systems;
        final boolean mayWait;
        final List<Copy> sent = new ArrayList<>();
        final Set<Copy> open = new LinkedHashSet<>();
        final Map<Integer, List<String>> heard = new HashMap<>();
        final Map<Ticket.Ref, Ticket> offers = new LinkedHashMap<>();
        final Map<Ticket.Ref, Long> credits = new HashMap<>();
        final Map<Ticket.Ref, String> verdicts = new HashMap<>();
        final Map<String, Long> acks = new HashMap<>();
        boolean isCalm;

        Run(long seed, int rules, boolean mayWait) {
            this.mayWait = mayWait;
            consortium = Simulation.withSeed(seed)
                    .rules(rules)
                    .cores(4)
                    .standbys(1)
                    .watchers(0)
                    .banks(2)
                    .start();
            dice = consortium.newDice();
            systems = new BankSystems(consortium, dice.fork());
            systems.letIdsHaveSeveralTexts();
            if (mayWait) systems.letPaymentsWait();
            consortium.runFor(ofSeconds(1));
            var _ = consortium.bank(PAYER).addSpare();
            consortium.runFor(ofSeconds(1));
        }

        void play() {
            for (int round = 1; round <= ROUNDS; round++) {
                order(2 * round);
                order(2 * round + 1);
                if (dice.chance(0.15)) restart(anyGateway());
                if (dice.chance(0.2) && !open.isEmpty()) cancel(dice.pick(List.copyOf(open)));
                work();
            }
            consortium.runFor(ofSeconds(15));
            isCalm = true;
            // Whoever was told to wait for a copy asks again.
            for (int pass = 0; pass < 2; pass++) {
                open.addAll(sent);
                for (int i = 0; i < 2 * ROUNDS && !(open.isEmpty() && offers.isEmpty()); i++) work();
                assertEquals(Set.of(), open, "these never had an answer");
            }
            assertEquals(Map.of(), offers, "these offers never ended");
            for (Copy each : sent) askStatus(each);
            consortium.runFor(ofSeconds(5));
            audit();
        }

        /// Its number is its amount, unless it is beyond the debtor's means.
        void order(int payment) {
            long amount = dice.chance(mayWait ? 0 : 0.2) ? Long.MAX_VALUE - payment : payment;
            var uetr = new UUID(dice.nextLong(), dice.nextLong());
            String first = text(payment, uetr, amount);
            for (int left = 2 + dice.nextInt(2); left > 0; left--) {
                var changes = EnumSet.copyOf(dice.some(1 + dice.nextInt(2), List.of(Change.values())));
                if (dice.chance(0.3)) changes = EnumSet.of(Change.NO_UETR, dice.pick(List.of(Change.values())));
                Set<Change> made = changes;
                consortium.after(dice.millis(0, dice.pick(List.of(5, 1000, 12_000))), () -> {
                    String xml = made.contains(Change.STAMPED_ANEW) ? text(payment, uetr, amount) : first;
                    for (Change each : made) xml = xml.replaceFirst(each.from, each.to);
                    var copy = new Copy(payment, new Offer(PAYER, idOf(xml)), xml);
                    sent.add(copy);
                    open.add(copy);
                    send(copy);
                });
            }
        }

        String text(int payment, UUID uetr, long amount) {
            String date = Instant.ofEpochMilli(
                            consortium.chain().commitAt(consortium.height()).timeMillis())
                    .toString()
                    .substring(0, 10);
            String names = "<InstrId>I</InstrId><EndToEndId>E%d</EndToEndId><TxId>T%d</TxId><UETR>"
                    .formatted(payment, payment);
            String kind = mayWait ? "<PmtTpInf><SvcLvl><Cd>NURG</Cd></SvcLvl></PmtTpInf>" : "";
            return systems.pacs008(new Offer(PAYER, uetr), PAYEE, amount)
                    .replace("<UETR>", names)
                    .replace("</PmtId>", "</PmtId>" + kind)
                    .replace(
                            "<DbtrAcct>",
                            "<IntrBkSttlmDt>" + date + "</IntrBkSttlmDt><Dbtr><Nm>Müller</Nm></Dbtr><DbtrAcct>");
        }

        UUID idOf(String xml) {
            return Pacs008.read(xml.getBytes(UTF_8), null, 1)
                    .messages()
                    .getFirst()
                    .transactions()
                    .getFirst()
                    .identity()
                    .id(consortium.genesis().roster());
        }

        void send(Copy copy) {
            systems.send(anyGateway(), copy.offer, copy.xml, ROUND, status -> {
                Verdict verdict = status.verdict();
                note(copy, verdict);
                boolean isForAPerson = verdict.detail().matches("(possible_duplicate|content_not_compared).*");
                if (!verdict.status().equals("PDNG") || isForAPerson) open.remove(copy);
                // The queue would keep it until its deadline.
                if (isCalm && verdict.detail().startsWith("queued") && hasEnded(copy.payment)) cancel(copy);
            });
        }

        void askStatus(Copy copy) {
            if (!copy.xml.contains("<UETR>")) return;
            String quote = "<OrgnlUETR>" + copy.offer.id() + "</OrgnlUETR>";
            systems.askStatus(anyGateway(), quote, ROUND, verdict -> note(copy, verdict));
        }

        void note(Copy copy, Verdict verdict) {
            List<String> all = heard.computeIfAbsent(copy.payment, _ -> new ArrayList<>());
            String said =
                    "%s %s %s of %s".formatted(verdict.status(), verdict.code(), verdict.detail(), copy.offer.id());
            if (!all.contains(said)) all.add(said);
        }

        boolean hasHeard(int payment, String status) {
            return heard.getOrDefault(payment, List.of()).stream().anyMatch(each -> each.startsWith(status));
        }

        boolean hasEnded(int payment) {
            return hasHeard(payment, "ACSC") || hasHeard(payment, "RJCT");
        }

        void cancel(Copy copy) {
            var _ = consortium.bank(PAYER).submit(new Operation.Cancel(copy.offer.id()));
        }

        void restart(SimGateway gateway) {
            if (!gateway.isUp()) return;
            gateway.kill();
            if (dice.chance(0.2)) gateway.wipe();
            consortium.after(dice.millis(1, 4000), gateway::start);
        }

        SimGateway anyGateway() {
            return dice.pick(consortium.bank(PAYER).gateways());
        }

        void work() {
            consortium.bank(PAYER).gateways().forEach(systems::resume);
            for (Copy each : List.copyOf(open)) {
                if (isCalm || dice.chance(0.4)) send(each);
            }
            if (!sent.isEmpty()) askStatus(dice.pick(sent));
            SimGateway payee = consortium.bank(PAYEE).gateway();
            for (Ticket each : List.copyOf(offers.values())) systems.ask(payee, each, this::book);
            for (int third = 0; third < 3; third++) {
                systems.poll(payee, acks.getOrDefault(payee.name(), 0L), ofMillis(250), page -> {
                    acks.put(payee.name(), page.ack());
                    page.messages().forEach(message -> take(payee, message));
                });
                consortium.runFor(ROUND.dividedBy(3));
            }
        }

        void take(SimGateway payee, Delivery message) {
            if (message instanceof Delivery.Ended over) book(over.fate());
            if (!(message instanceof Delivery.Offered offer)) return;
            Ticket ticket = offer.ticket();
            offers.put(ticket.ref(), ticket);
            String code = verdicts.computeIfAbsent(ticket.ref(), _ -> dice.pick(List.of("", "", "DUPL", "silent")));
            String said = code.equals("silent") && isCalm ? "" : code;
            if (said.equals("silent")) return;
            String pacs002 = """
                    <FIToFIPmtStsRpt><TxInfAndSts><TxSts>%s</TxSts><StsRsnInf><Rsn><Cd>%s</Cd></Rsn></StsRsnInf>
                    <AcctSvcrRef>%s</AcctSvcrRef></TxInfAndSts></FIToFIPmtStsRpt>
                    """.formatted(said.isEmpty() ? "ACCP" : "RJCT", said, ticket.ref());
            consortium.after(
                    dice.millis(1, dice.pick(List.of(20, 3000))), () -> systems.judge(payee, pacs002, _ -> {}));
        }

        void book(Fate fate) {
            offers.remove(fate.ref());
            if (fate.isCredit()) credits.put(fate.ref(), fate.amount());
        }

        void audit() {
            var paid = new HashMap<Integer, Set<UUID>>();
            for (Copy each : sent) {
                Set<UUID> ids = paid.computeIfAbsent(each.payment, _ -> new HashSet<>());
                if (systems.agreement().isPaid(each.offer)) ids.add(each.offer.id());
            }
            paid.forEach((payment, ids) -> {
                String story = "payment " + payment + " was paid under " + ids + ", and heard " + heard.get(payment);
                assertTrue(ids.size() <= 1, story);
                assertEquals(ids.isEmpty(), hasHeard(payment, "RJCT"), story);
                assertEquals(!ids.isEmpty(), hasHeard(payment, "ACSC"), story);
                assertEquals(
                        ids.size(),
                        credits.values().stream()
                                .filter(amount -> amount == (long) payment)
                                .count(),
                        story);
            });
            assertFalse(credits.isEmpty() || credits.size() == paid.size(), "some are to pay, and some not");
        }
    }
}
