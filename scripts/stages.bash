# Runs named stages, each with a log of its own in $logs. Every stage runs, so that one run shows all that is wrong.
# shellcheck disable=SC2154 # The script that imports this sets logs.

begin_stages() { rm -rf "$logs" && mkdir -p "$logs"; }

# stage NAME COMMAND...: prints the log whole when the stage ends, so that stages side by side do not mix their lines.
# The stage may take $minutes, or 15, on 32 cores, and longer on fewer.
stage() {
  local name=$1 began=$SECONDS verdict=passed TIMEFORMAT='%0R s, with %0U + %0S s of CPU'
  shift
  { time within $((${minutes:-15} * 60 * (cores < 32 ? 32 / cores : 1))) "$@" >"$logs/$name.log" 2>&1 </dev/null; } 2>"$logs/$name.time" || { verdict=FAILED && echo "$name" >>"$logs/failed"; }
  echo "== $name began at $began s and $verdict in $(cat "$logs/$name.time")" | tee -a "$logs/summary" >>"$logs/$name.log"
  cat "$logs/$name.log"
  [ $verdict = passed ]
}

# within SECONDS COMMAND...: ends it, with all that it has started, if it takes longer.
within() (
  local self=$BASHPID watchdog status=0
  { sleep "$1" && echo "ERROR: it was ended at its limit of $1 s" && end_tree "$self"; } &
  watchdog=$!
  ("${@:2}") || status=$?
  end_tree "$watchdog" 2>/dev/null
  return $status
)

# end_tree PID: it and its descendants, but for the caller.
end_tree() {
  local child children
  [ "$1" != "$BASHPID" ] || return 0
  children=$(pgrep -P "$1" || true)
  kill "$1" || true
  for child in $children; do end_tree "$child"; done
}

# beside COMMAND...: runs it in the background, unless the machine is too small for that.
beside() { if ((cores >= 16)); then "$@" & else "$@" || true; fi; }

# on FROM TO COMMAND...: keeps it to those of our cores that are counted from FROM to just before TO, on a large machine.
on() (
  if ((cores >= 16)) && command -v taskset >/dev/null; then
    taskset -cp "$(taskset -cp $BASHPID | awk -v from="$1" -v to="$2" '{
      ranges = split($NF, range, ",")
      for (r = 1; r <= ranges; r++) {
        ends = split(range[r], end, "-")
        for (core = end[1]; core <= end[ends]; core++) if (++seen > from && seen <= to) print core
      }
    }' | paste -sd, -)" $BASHPID >/dev/null
  fi
  "${@:3}"
)

# giving_way COMMAND...: runs it at a low priority. It is for use after `beside` or `on`, whose subshell it slows.
giving_way() {
  ((cores < 16)) || renice -n 10 -p "$BASHPID" >/dev/null || true
  "$@"
}

# cause_of STAGE: the failed assertions or broken promises in its log, or else its last words.
cause_of() {
  local log=$logs/$1.log
  sed -n 's/^  > //p' "$log" | grep . ||
    grep -E '^(BROKEN: |ERROR: it was ended|\[ERROR\]   [A-Za-z])|\.java:.*(error|warning)|^\[ERROR\] .*\.java|^ *not ok ' "$log" |
    grep -v '^\[ERROR\]   mvn ' ||
    grep -vE '^(== |Its record and logs|$)' "$log" | tail -n 4
}

# Waits for every stage, lists them, and fails if one did. The causes come last, in 16 lines at most.
end_stages() {
  local name each
  wait
  echo && cat "$logs/summary"
  [ -s "$logs/failed" ] || return 0
  each=$((16 / $(wc -l <"$logs/failed") - 1))
  while read -r name; do
    echo "FAILED: $name (see $logs/$name.log)"
    cause_of "$name" | awk -v most=$((each > 1 ? each : 1)) 'NR <= most { print "  > " substr($0, 1, 500) }'
  done <"$logs/failed"
  false
}

cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
# As in build-dist, a build is too short for the optimising compiler. Runs of Maven that fetch the same file at once
# would also share its partial copy, unless they may not resume.
export MAVEN_OPTS="-XX:TieredStopAtLevel=1 -Daether.connector.resumeDownloads=false ${MAVEN_OPTS:-}"
