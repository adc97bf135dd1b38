"""Looks for keys and tokens in the logs."""
from .cluster import Cluster

SEED_BYTES = 32


def secrets(cluster: Cluster) -> dict[str, str]:
    """Every token and private key in use, with the file that holds it."""
    names = ("identity.key", "payment.key", "gateway.key", "governance.key", "treasury.key", "*token")
    found = {file.read_text().split()[-1]: str(file) for name in names for file in cluster.layout.rglob(name)}
    for node in cluster.of_kind("core", "standby"):
        key = node.data / "signing" / "voting.key"
        if key.exists():
            found[key.read_bytes()[1:1 + SEED_BYTES].hex()] = str(key)
    return found


def leaks(cluster: Cluster, known: dict[str, str]) -> list[str]:
    logs = {log.name: log.read_text("latin-1") for log in cluster.logs.iterdir()}
    return [f"{log} shows {file}" for log, text in logs.items() for secret, file in known.items() if secret in text]
