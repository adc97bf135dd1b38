"""Boolean circuits in conjunctive normal form, and the solver."""

import subprocess
from itertools import combinations
from typing import Callable, Iterable, Sequence

Bit = int
"""A literal. Its negation is `-bit`."""

Bits = Sequence[Bit]

Choice = Sequence[Bit]
"""Bits of which exactly one is true."""

TRUE: Bit = 1
FALSE: Bit = -1


class Circuit:
    """Holds every run that the rules allow. Each rule is a switch, so that one circuit serves all removals."""

    def __init__(self) -> None:
        self._size = TRUE
        self._clauses = [f"{TRUE} 0\n"]
        self._gates: dict[frozenset[Bit], Bit] = {}
        self.rules: dict[str, Bit] = {}

    def bit(self) -> Bit:
        self._size += 1
        return self._size

    def bits(self, count: int) -> list[Bit]:
        return [self.bit() for _ in range(count)]

    def choice(self, count: int) -> list[Bit]:
        options = self.bits(count)
        self.require(*options)
        for one, other in combinations(options, 2):
            self.require(-one, -other)
        return options

    def require(self, *alternatives: Bit) -> None:
        if TRUE not in alternatives:
            self._clauses.append(" ".join(map(str, alternatives)) + " 0\n")

    def rule(self, name: str) -> Bit:
        if name not in self.rules:
            self.rules[name] = self.bit()
        return self.rules[name]

    def under(self, rule: str, condition: Bit) -> Bit:
        """The condition, or true once the rule is removed."""
        return self.implies(self.rule(rule), condition)

    def all(self, inputs: Iterable[Bit]) -> Bit:
        unique = frozenset(inputs) - {TRUE}
        if FALSE in unique:
            return FALSE
        if len(unique) < 2:
            return next(iter(unique), TRUE)
        if unique not in self._gates:
            output = self._gates[unique] = self.bit()
            self._clauses.extend(f"{-output} {bit} 0\n" for bit in unique)
            self.require(output, *(-bit for bit in unique))
        return self._gates[unique]

    def any(self, inputs: Iterable[Bit]) -> Bit:
        return -self.all(-bit for bit in inputs)

    def both(self, *inputs: Bit) -> Bit:
        return self.all(inputs)

    def either(self, *inputs: Bit) -> Bit:
        return self.any(inputs)

    def implies(self, premise: Bit, conclusion: Bit) -> Bit:
        return self.either(-premise, conclusion)

    def branch(self, condition: Bit, then: Bit, otherwise: Bit) -> Bit:
        return then if then == otherwise else self.either(self.both(condition, then), self.both(-condition, otherwise))

    def some(self, among: Bits, test: Callable[[int], Bit]) -> Bit:
        """Whether the test holds for an index whose bit is set. For a choice, that is the chosen one."""
        return self.any(self.both(bit, test(index)) for index, bit in enumerate(among) if bit != FALSE)

    def every(self, among: Bits, test: Callable[[int], Bit]) -> Bit:
        return -self.some(among, lambda index: -test(index))

    def at_least(self, count: int, inputs: Iterable[Bit]) -> Bit:
        reached = [TRUE] + [FALSE] * count
        for bit in inputs:
            reached = [TRUE] + [self.either(same, self.both(fewer, bit)) for fewer, same in zip(reached, reached[1:])]
        return reached[count]

    def solve(self, goal: Bit, without: Sequence[str]) -> set[Bit] | None:
        """The true literals of a run that reaches the goal, or None if there is no such run."""
        if unknown := set(without) - set(self.rules):
            raise ValueError(f"no such rule: {', '.join(unknown)}")
        facts = [goal] + [-bit if name in without else bit for name, bit in self.rules.items()]
        header = f"p cnf {self._size} {len(self._clauses) + len(facts)}\n"
        problem = header + "".join(self._clauses) + "".join(f"{bit} 0\n" for bit in facts)
        answer = subprocess.run(["cadical", "-q"], input=problem, capture_output=True, text=True, check=False)
        if answer.returncode == 20:
            return None
        if answer.returncode != 10:
            raise RuntimeError(f"cadical gave no verdict: {answer.stderr}")
        return {int(word) for line in answer.stdout.splitlines() if line.startswith("v") for word in line.split()[1:]}
