package meridian.testkit.load.report;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/// The waits of each bank, and which bank fared worst.
public final class BankWaits {
    /// With fewer transfers a bank's p99 is one of its ten longest waits, so such banks are judged together.
    private static final int JUDGED_ALONE_FROM = 1000;

    private final List<Waits> banks;

    public BankWaits(int count) {
        banks = Stream.generate(() -> new Waits(3)).limit(count).toList();
    }

    /// By bank index.
    List<Waits> each() {
        return banks;
    }

    /// The waits of a bank, or of [Figures#SMALL_BANKS].
    public Waits of(int bank) {
        if (bank != Figures.SMALL_BANKS) return banks.get(bank);
        var together = new Waits(3);
        small().forEach(together::addAll);
        return together;
    }

    List<Waits> small() {
        return banks.stream().filter(BankWaits::isSmall).toList();
    }

    /// A bank that was starved never hides among others.
    private static boolean isSmall(Waits bank) {
        return bank.offered() > 0 && bank.offered() < JUDGED_ALONE_FROM && bank.unfinished() == 0;
    }

    /// The index of the bank with the highest p99, or [Figures#SMALL_BANKS] if there are several and theirs is.
    int worst() {
        boolean isPooled = small().size() > 1;
        return IntStream.range(isPooled ? Figures.SMALL_BANKS : 0, banks.size())
                .filter(bank -> !isPooled || bank == Figures.SMALL_BANKS || !isSmall(banks.get(bank)))
                .mapToObj(bank -> Map.entry(bank, of(bank).percentileMs(99)))
                .max(Map.Entry.comparingByValue())
                .orElseThrow()
                .getKey();
    }

    public double worstP99Ms() {
        return of(worst()).percentileMs(99);
    }

    /// Takes the banks' names by index.
    public String nameOfWorst(List<String> names) {
        int worst = worst();
        return worst == Figures.SMALL_BANKS ? "small banks" : names.get(worst);
    }
}
