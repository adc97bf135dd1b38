"""The parts of the `message-record` drill."""
