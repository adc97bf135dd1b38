# Logs, names, secrets and memory on ordinary hosts

**Problem.** Scripts that imitate a container platform, on real processes: a full log pipe stopped a bank for as long as it was full, a peer's new address
cost 21 s, a name's second address was never dialled, and a node refused a group's secret, an operator's collector and a read-only folder.

| Choice | Rejected | Why |
|---|---|---|
| One thread writes the log from a bounded queue. Audit records have room of their own, and hold their callers for a tenth of the time at most | Audit records always wait | They are logged on the threads that serve payments, so one privileged call would stop those. A fixed timeout for each record fails in the same way with a reader that is merely slow |
| A privileged call is refused when that room runs out | Dropping its record | An act that nobody can trace is worse than one that must be sent again |
| Names go to `getaddrinfo`, past the JVM's cache | `networkaddress.cache.ttl=1`, which took the 21 s to 1 | The JVM reads it once, at its first look-up. An SDK program has usually made one, and the setting is not a library's to change |
| Each lane tries every address before it repeats one | The next by position | DNS shuffles its answers |
| A group may read a secret if the host lists no other user in it | A setting, or any group of the process | A setting leaves the default broken. `users` and `ssl-cert` are groups of many processes |
| `/livez` goes by the age of a loop's present task | Timing a probe through its mailbox | That also measures the backlog, and would restart a process for being busy |
| `run` refuses a memory limit below the state's bound | A heap that fits today's state | The state is certified, so a node that outgrows its limit dies at every start |

The JDK removes all log handlers in a shutdown hook of its own, which would silence a planned stop. Ours adds itself again when it is closed.

**Tests.** `LogQueueTest`, `NamedPeersTest`, `HostNamesTest`, `MountedSecretsTest`, `JvmFlagsTest`, `LivenessTest` and `OrdinaryHostsTest`.

## The log at SIGTERM

The JDK's log manager removes every handler in a shutdown hook of its own, which runs beside ours. We first had the handler put itself back
when it was closed. That left a gap between the two, and on a busy machine `OrdinaryHostsTest` lost the line `asked to stop` in it. An audit record
could have gone the same way. `LastingLogs` is a manager that removes nothing.
