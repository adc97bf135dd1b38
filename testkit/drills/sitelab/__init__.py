"""The parts of the `sites` drill."""
