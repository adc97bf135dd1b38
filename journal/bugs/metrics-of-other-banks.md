# One bank's token read every bank's metrics

**Found by:** reading the gateway's code.

**How it showed:** by the code, off loopback any `read` token got the counts of payments of all the process's banks.

**Cause:** the route checked the token and then gave the whole registry.

**Fix:** it leaves out the series of other banks. On loopback nothing changes.

**Test:** `MetricsTest`, for the filter. No test calls a gateway off loopback.

**Cost:** Prometheus needs one job for each bank, and a benchmark of another host sees the stages of one bank of each process.
