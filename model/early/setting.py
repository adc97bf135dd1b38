"""The bounds of one problem."""

from dataclasses import dataclass


@dataclass(frozen=True)
class Setting:
    tips: int = 1
    """Zero for step B alone: no tips, and no voted OUTCOMEs."""
    f: int = 2
    liars: int = 2
    blocks: int = 4
    views: int = 3
    epochs: int = 2
    steps: int = 4
    restores: int = 1

    @property
    def seats(self) -> range:
        return range(3 * self.f + 1)

    @property
    def honest(self) -> range:
        """Seats are alike, and each epoch's keys start afresh, so it does not matter which seats lie."""
        return self.seats[self.liars :]

    @property
    def quorum(self) -> int:
        return 2 * self.f + 1
