#!/usr/bin/env python3
"""Every run of one stamped id that a caller sends again and again to a bank with two gateways, which may forget it.

Clocks and settings are left out: a floor may rise at any moment, which covers all of them. The ledger pays whatever is
signed. Exits with 0 if the rules hold, and each weakening breaks them.
"""
import sys
from collections import deque
from collections.abc import Iterator
from typing import NamedTuple

WEAKENINGS = {
    "stored": "the floor follows the clock and the setting, and so can fall",
    "together": "ids are dropped in one write and the floor is stored in the next",
    "after": "a lookup reads the floor before it looks for the id",
    "backup": "a restore takes the backup's ids and keeps the gateway's floor",
    "stamp": "an id is dropped by when it was paid, and not by its stamp",
    "whole": "a rebuild leaves out old blocks",
    "open": "the floor is asked before the open ids",
    "writer": "a gateway that does not write may answer expired",
}


class Index(NamedTuple):
    has_read: bool = False  # the batch that paid the id
    holds: bool = False
    is_behind: bool = False  # The floor has passed the id's stamp.


class Gateway(NamedTuple):
    memory: Index = Index()
    disk: Index = Index()


class State(NamedTuple):
    gateways: tuple[Gateway, ...] = (Gateway(), Gateway())
    backup: Index = Index()
    writer: int | None = None
    is_half_looked_up: bool = False  # The writer's first of two reads has found nothing.
    is_open: bool = False
    paid: int = 0
    flaw: str = ""


def changed(state: State, at: int, gateway: Gateway) -> State:
    return state._replace(gateways=tuple(gateway if i == at else each for i, each in enumerate(state.gateways)))


def restarted(state: State, at: int, disk: Index) -> State:
    """What it had signed may still apply, until the next opening."""
    state = changed(state, at, Gateway(disk, disk))
    return state._replace(writer=None, is_half_looked_up=False) if state.writer == at else state


def upkeep(state: State, at: int, without: str) -> Iterator[State]:
    memory, disk = state.gateways[at]
    indexes = [memory._replace(is_behind=True)]
    if without == "stored":
        indexes.append(memory._replace(is_behind=False))
    if memory.is_behind or without == "stamp":
        indexes.append(memory._replace(holds=False))
    if state.paid and not memory.has_read:
        indexes.append(memory._replace(has_read=True, holds=without != "whole"))
    for index in indexes:
        yield changed(state, at, Gateway(index, disk))
    yield changed(state, at, Gateway(memory, memory))
    if without == "together":
        yield changed(state, at, Gateway(memory, memory._replace(is_behind=disk.is_behind)))
    yield state._replace(backup=disk)
    yield restarted(state, at, disk)
    yield restarted(state, at, Index())
    yield restarted(state, at, state.backup._replace(is_behind=disk.is_behind) if without == "backup" else state.backup)
    if memory.has_read or not state.paid:
        yield state._replace(writer=at, is_open=False, is_half_looked_up=False)


def expired(state: State) -> State:
    """The caller then looks in the feed, and may pay under another id what it does not find there."""
    return state._replace(is_half_looked_up=False, flaw="expired while it can still apply" if state.is_open else "")


def calls(state: State, at: int, without: str) -> Iterator[State]:
    index = state.gateways[at].memory
    if state.writer != at or state.is_open:
        if index.is_behind and without == ("open" if state.writer == at else "writer"):
            yield expired(state)
        return
    reads_floor = state.is_half_looked_up != (without == "after")
    if reads_floor and index.is_behind:
        yield expired(state)
    elif not reads_floor and index.holds:
        yield state._replace(is_half_looked_up=False)
    else:
        yield state._replace(is_half_looked_up=not state.is_half_looked_up, is_open=state.is_half_looked_up)


def steps(state: State, without: str) -> Iterator[State]:
    for at in range(len(state.gateways)):
        yield from upkeep(state, at, without)
        yield from calls(state, at, without)
    if state.is_open:
        paid = state._replace(is_open=False, paid=state.paid + 1, flaw="paid twice" if state.paid else "")
        if state.writer is not None:
            memory, disk = state.gateways[state.writer]
            paid = changed(paid, state.writer, Gateway(memory._replace(has_read=True, holds=True), disk))
        yield paid


def search(without: str) -> tuple[bool, str]:
    seen = {State()}
    queue = deque(seen)
    while queue:
        for state in steps(queue.popleft(), without):
            if state.flaw:
                return False, f"{state.flaw}, after {len(seen)} states"
            if state not in seen:
                seen.add(state)
                queue.append(state)
    if not any(state.paid and state.backup == Index(True, False, True) for state in seen):
        return False, "no paid id is ever forgotten"
    return True, f"holds in all {len(seen)} states"


def main() -> int:
    is_sound, said = search("")
    print("horizon:", said)
    for name, meaning in WEAKENINGS.items():
        holds, said = search(name)
        print(f"horizon, if {meaning}: {said}")
        is_sound &= not holds
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
