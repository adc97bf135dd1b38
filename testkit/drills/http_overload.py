"""The drill `overload` over HTTP: it finds a cluster's capacity, offers many times that, and times the refusals."""
from http_load import HttpLoad, Step, applied_per_second, payments, wait_ms

ACCOUNTS, BANKS = 1_000_000, 10
WARM_S, CAPACITY_S, CALM_S, AFTER_S = 14, 6, 4, 6
LIGHT_RATE = 10_000
ARRAYS_OF_A_BANK = 8
TIMES_CAPACITY = 10
REFUSAL_P99_MS, LEAST_CERTIFIED, NORMAL_AFTER_S = 250, 0.9, 2
NORMAL_TIMES_CALM = 2


def capacity_of(load: HttpLoad, warm_s: int) -> float:
    """What is certified for callers who wait for their answers."""
    calls = load.offer({bank: [Step(warm_s + CAPACITY_S, arrays=ARRAYS_OF_A_BANK)] for bank in load.gateways})
    return applied_per_second(calls, warm_s, warm_s + CAPACITY_S)


def run(load: HttpLoad, seconds: int) -> bool:
    capacity = capacity_of(load, WARM_S)
    sizes = {bank: 1 / rank for rank, bank in enumerate(load.gateways, 1)}
    schedule = [(CALM_S, LIGHT_RATE), (seconds, TIMES_CAPACITY * capacity), (AFTER_S, LIGHT_RATE)]
    calls = load.offer({bank: [Step(span, rate * size / sum(sizes.values())) for span, rate in schedule]
                        for bank, size in sizes.items()})
    offered = TIMES_CAPACITY * capacity
    # A warmer cluster takes more, which must not pass for keeping up.
    capacity = max(capacity, capacity_of(load, 1))

    over_s = CALM_S + seconds
    certified = applied_per_second(calls, CALM_S, over_s)
    during, after = payments(calls, CALM_S, over_s), payments(calls, over_s + NORMAL_AFTER_S)
    refusal_ms, calm_ms = wait_ms(during, "refused", 0.99), wait_ms(payments(calls, 1, CALM_S), "applied", 0.99)
    after_ms, unserved = wait_ms(after, "applied", 0.99), sum(call.size - call.applied for call in after)
    unanswered, wrong = sum(call.size - call.applied - call.refused for call in calls), load.wrong_banks()
    passed = (refusal_ms < REFUSAL_P99_MS and certified >= LEAST_CERTIFIED * capacity and not unserved
              and after_ms <= NORMAL_TIMES_CALM * calm_ms and not unanswered and not wrong)
    print(f"{'passed' if passed else 'FAILED'}: certified {certified:,.0f}/s of {offered:,.0f}/s,",
          f"{certified / capacity:.0%} of capacity, with a p50 of {wait_ms(during, 'applied', 0.5):.0f} ms",
          f"and a p99 of {wait_ms(during, 'applied', 0.99):.0f};",
          f"refusals p50 {wait_ms(during, 'refused', 0.5):.0f} ms, p99 {refusal_ms:.0f}; {unanswered} left open;",
          f"from {NORMAL_AFTER_S} s after, p99 {after_ms:.0f} ms against a calm {calm_ms:.0f}, and {unserved} not applied;",
          f"wrong books: {wrong}")
    return passed
