"""The rules of early certificates, as bounded problems for a SAT solver. See ../README.md."""
