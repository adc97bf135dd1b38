# A suspended machine took the time that it slept for a step of its clock

**How it showed.** Linux's monotonic clock stands still in a suspension. So a sandbox on a laptop that slept for eight hours woke with
ledger time eight hours behind. No node could confirm the step, and making it up would have taken 81 hours. Meanwhile holds outlived
their expiry, and today's date could be `not_yet_due`.

**Cure.** When the wall clock has moved against the monotonic one, `Uptime` reads `/proc/uptime`, which
counts suspensions, and adds what it has gained. A step leaves that file as it is.

**What is left.** macOS has no such file, and a guest's kernel may not count the time for which its host froze it. The nodes then raise
`clock_stepped`, and a restart cures it.

**Test.** `UptimeTest`.
