"""Hosts on one Linux machine, and the faults that `testkit/drills/hosts` deals them."""
