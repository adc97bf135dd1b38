package meridian.testkit.load.report;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import tools.jackson.databind.node.ObjectNode;

/// The CPU and the heap that the gateway processes used in the measured period, by their own metrics.
///
/// @param processes none, unless every process could be read before and after, since a part would flatter them
public record GatewayCosts(List<Usage> processes, double seconds) {
    public static final GatewayCosts UNKNOWN = new GatewayCosts(List.of(), 0);

    /// One process, with the names of the banks that it serves as writer or as spare.
    public record Usage(Set<String> banks, double cpuSeconds, double allocatedBytes) {}

    /// The largest bank's figure is that of its processes, for the payments of all banks that share them.
    ///
    /// @param served by bank index: half of the payments that the bank sent and received
    public void addTo(ObjectNode json, List<String> banks, IntToDoubleFunction served) {
        if (processes.isEmpty()) return;
        int largest = IntStream.range(0, banks.size())
                .boxed()
                .max(Comparator.comparingDouble(served::applyAsDouble))
                .orElseThrow();
        List<Usage> own = processes.stream()
                .filter(process -> process.banks.contains(banks.get(largest)))
                .toList();
        ObjectNode all = json.putObject("gateways");
        put(all, processes, banks, served);
        put(all.putObject("largest_bank").put("bank", banks.get(largest)), own, banks, served);
    }

    private void put(ObjectNode json, List<Usage> some, List<String> banks, IntToDoubleFunction served) {
        int[] theirs = IntStream.range(0, banks.size())
                .filter(bank -> some.stream().anyMatch(process -> process.banks.contains(banks.get(bank))))
                .toArray();
        double payments = IntStream.of(theirs).mapToDouble(served).sum();
        putCpu(
                json.put("processes", some.size()).put("banks", theirs.length),
                some.stream().mapToDouble(Usage::cpuSeconds).sum(),
                seconds,
                payments);
        double bytes = some.stream().mapToDouble(Usage::allocatedBytes).sum();
        if (payments > 0 && bytes > 0) json.put("allocated_kb_per_payment", Math.round(bytes / payments / 1000));
    }

    public static void putCpu(ObjectNode json, double cpuSeconds, double seconds, double payments) {
        json.put("cores", Math.round(100 * cpuSeconds / seconds) / 100.0);
        if (payments > 0) json.put("cpu_ms_per_payment", Math.round(1e6 * cpuSeconds / payments) / 1e3);
    }
}
