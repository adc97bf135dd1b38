package meridian.protocol.agent;

import java.time.LocalDate;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import meridian.protocol.chain.BatchHeader;
import meridian.protocol.genesis.Genesis;
import meridian.protocol.genesis.NewForms;
import org.jspecify.annotations.Nullable;

/// What a gateway has proof of about agents.
///
/// @param cutOver null until the ledger has switched. The register then holds only what the genesis says
/// @param timeMillis the latest ledger time at which this is known to have held, or 0 before any node has answered
public record AgentView(AgentRegister register, @Nullable CutOver cutOver, long timeMillis, OpenDay day) {
    /// The business day, which says which settlement dates are due.
    ///
    /// @param number 0 before any node has answered
    /// @param openedMillis the ledger time at which this gateway saw it follow an earlier day, or 0 if it saw none
    public record OpenDay(long number, long openedMillis) {
        public static final OpenDay UNKNOWN = new OpenDay(0, 0);

        /// After a proof that this day was open at this time.
        public OpenDay after(long provenNumber, long timeMillis) {
            return provenNumber <= number ? this : new OpenDay(provenNumber, number == 0 ? 0 : timeMillis);
        }
    }

    /// With a thousand banks each takes half a megabyte, so the gateways of a process share it.
    private static final Map<Genesis, AgentRegister> FOUNDING = Collections.synchronizedMap(new WeakHashMap<>());

    public AgentView(AgentRegister register, @Nullable CutOver cutOver, long timeMillis) {
        this(register, cutOver, timeMillis, OpenDay.UNKNOWN);
    }

    public AgentView with(OpenDay other) {
        return new AgentView(register, cutOver, timeMillis, other);
    }

    /// What is known before any node has answered.
    public static AgentView of(Genesis genesis) {
        boolean isNew = NewForms.holdUnder(genesis.rulesVersion());
        AgentRegister register = FOUNDING.computeIfAbsent(genesis, _ -> AgentRegister.founding(genesis.roster()));
        return new AgentView(register, isNew ? CutOver.foundedOn(genesis.rulesVersion()) : null, 0);
    }

    /// The gate: the first block under version 4 of the rules, or null until the ledger is known to have switched.
    public @Nullable CutOver fourth() {
        return cutOver == null ? null : cutOver.fourth();
    }

    /// The same for version 5.
    public CutOver.@Nullable Fifth fifth() {
        return cutOver == null ? null : cutOver.fifth();
    }

    /// What an opening must name.
    public long branch() {
        CutOver.Fifth fifth = fifth();
        return fifth == null ? BatchHeader.NO_BRANCH : fifth.branch().id();
    }

    /// The last settlement date on which no later register can name another bank than this one does.
    public LocalDate lastDay() {
        return AgentRegister.firstDayWithNotice(timeMillis).minusDays(1);
    }
}
